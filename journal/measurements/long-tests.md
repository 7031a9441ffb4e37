# What the long tests found, and what they cost

Status: a record of the builds that it names.

`make long-tests` had not been run whole since lanes, bundles and stars. Its parts ran on five to eight cores of a machine whose load was 60 to 290 on 32 cores. They found no wrong answer.

| part | build | result |
|---|---|---|
| reproductions of fixed bugs | `dab16dd6` | 114 of 116 behaved rightly |
| the same | `12c09cd2` | 113 of 116 |
| those of `answers`, `health`, `moves`, `old-disks` and `stalls`, and `small-appends…` | `e134cdac` | 60 of 61. The time for the run ended during `a-burst-on-hot-accounts-never-ends`, which has no verdict |
| mutants, with `--quick` | `e22f371e` | 710 of 721 were caught as they should be, and the rest are now |
| the same | `12c09cd2` | 728 of 730, and the other two are now |
| exploration | `dab16dd6` and `12c09cd2` | all 472,464 schedules passed |
| five fuzzers, ten minutes each | `dab16dd6` | nothing in 1.2 (`request`), 4.1 (`frame`), 4.1 (`entries`), 0.1 (`segments`) and 42 million (`chunk`) inputs |
| power cuts on ext4 with a volatile cache | `2ad7a9cf` | 33 cuts with seed 937085395, and every promise kept |
| the harness, with only power cuts and reboots | `2ad7a9cf` | 33 faults and 918,436 calls with seed 821228624, and every promise kept |

## The reproductions that failed

- **`wide-scans-that-are-within-the-limits…`** stopped payments for 13 s and 31 s, where it allows 5. In three alternate runs `dab16dd6` then failed once, and `83d66be6` twice. In two more, `12c09cd2` paused for 6.5 and 7.9 s, and `83d66be6` for 1.9 and 7.0 s.
  That fits the known issue of wide attempts on nodes that are short of CPU. But **`12c09cd2` has not been seen to pass it**, since no quiet machine was to be had.
- **`overload-answers-nobody-in-time`** answered 187 a second of a capacity of 11,276, on `12c09cd2`, while other stories shared its cores. Without those, that build answered 22,107 and 20,982, and `83d66be6` in turn 10,063 and 11,134, which all pass.
- **`small-appends-to-large-values…`** left its key busy for longer than the story waits, on `12c09cd2`. Each append that is admitted costs a node 15 to 30 ms of CPU, and between none and all 500 are admitted, on that build as on `dab16dd6`.
  Side by side both passed twice, and in four more runs each the key was readable again after 3 to 24 s and after 4 to 46 s. So the host is the likely cause, which is not proved.
- **`a-pasted-outcome-command…`** could not stage its fault once, and did not say why. It then passed 31 times. The cause is not known, and the script now prints what the command said.

## Mutants

They did not even compile: the quick test checks only that an edit fits. All mutants share one build, so the cost was in the runs. 31 named no test, and each of those ran all scripts twice, at 26 minutes of CPU. So did the check with nothing broken.
Now 24 of them name a test, the other seven go straight to seeds, the check runs only the named tests, and mutants run side by side. All took 55 minutes of CPU.

Every script also printed its trace, and the test harness keeps the output of tests that pass. Without traces the scripts take 3.6 minutes of CPU in place of 13, and 1.3 GB in place of 16. All mutants then took 23 minutes.

| mutant | why its test had gone blind |
|---|---|
| `B6-net-sum`, `B6-own-window-only` | Stars made the joined window symmetric, and the riders' guards were too |
| `B2-newest-claim` | The stuck transfer's id was from the payment's millisecond, and kept the outcome by itself |
| `R14-set-back-unsealed` | Packet stamps found the rollback first. A new script does without them |
| `W4-resent` | The rival's accept now leaves earlier, and fell into the script's loss, so the rival was recovered as invalid |
| `R11-repair-ready`, `stolen-unsynced` | The scripts needed a power cut to lose something. They now also assert the state before it |
| `hold-flush`, `hold-probe`, `delegates-in-the-way`, `R11-tail`, `R4-promise` | Other tests catch them, and are named now. `hold-probe` has no script of its own |

## Scripts with `SIM_LANES=1`

Seven failed, and none for a fault of the protocol. Lanes shift the random draws.

| script | cause | now |
|---|---|---|
| `a_witness_whose_packet_stamps_cannot_be_checked…` | A sound node halted its range. The snapshot came from a twin that had run 200 ms longer, and had there heard a packet that this node never sent in the other. So the node had true evidence of its own rollback | mended |
| `a_range_that_is_resumed_leaves_a_gap` | Two replicas compared the write that was really lost, before they halted. The monitor took that dispute for a false alarm | mended |
| `a_write_to_ranges_that_need_different_folders…` | The simulator erased a node's other folder when the node set one aside | mended |
| `a_node_says_that_its_disk_has_stalled…` | The report was read 170 ms after the last turn. A real node makes it in a turn | mended |
| `a_change_that_is_delayed_on_its_way…` | The coordinator gave the change up in time, so it was never made | a race; left |
| `a_range_that_stops_lagging…` | Exactly 150 requests left the line in one millisecond, and fewer are allowed | a race; left |
| `made_up_votes_are_dropped_though_they_come_just_after…` | A stated limit shows by another message than the one expected | a race; left |

## Tests that went by the clock

- **The watchdog of seeds** called a seed a hang if none ended for a minute. It now goes by each thread's CPU time. A seed that blocked without using CPU would stall the run, and not be named.
- **`messages_of_any_size_arrive_in_order`** failed 3 times in 240 under load. While the 30 MB message is written, the 499 behind it wait, and after three seconds the transport drops them, as it should.
  Stopped for 0.8 s in every 0.81, the old test failed five times in five. With paused clocks it passed five times.
- **`a-resumed-range…`** waited for a committed transfer in a queue, which a quiet machine no longer has. It now pauses the two ranges in turn, and caught one within two tries in seven runs of seven. Without `range resume` it shows the bug.
- **`a_word_for_a_folder_that_is_then_set_aside…`** took "n2 waits for n1" as proof that n3 had answered. The alarm leaves out a peer that has not been missed yet, and n3 listens while it replays. The test now asks n3.
