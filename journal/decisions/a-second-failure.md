# A second failure during a replay

Status: open.

This is open. If a node dies while another replays, their ranges answer nothing until the replay ends. W7 waits for the straggler, since it will soon be a second witness.
`stalls/a-crash-while-another-node-catches-up-stops-payments.py` shows it, and so does an expected failure in `outages.rs`.

## What a cheaper replay gains

Little. After a minute's absence at 15,000 transfers a second, the stall was 10.1 and 9.6 s before [the changes to replay](a-cheap-return.md), and 9.1 and 8.9 s after. Three nodes and the load shared three cores of a host with a load of 70 to 145.
In a shorter run the straggler's protocol thread got a third of a core, and its profile was the replay. So those runs were bound by the cores, but on any machine the stall is a fixed part of the absence.

## The ways out, none of which was built

| way | why not |
|---|---|
| The straggler abstains, at once or after a while | One wrong row then makes money, in a state that promise 12 now covers. Nor does it cure the stall: the straggler applies nothing, so nothing is finished or forgotten. Version 8 did this, and gave up tens of thousands of transfers. |
| It is a witness for the keys that no missed write has touched | Under Zipf nearly every bundle has a key that was touched. |
| The survivor proves its rows by their seals | A proof reads a whole stretch, and says nothing of the next read. It also misses a forged row, which the straggler would catch. |
| The straggler checks the version and value of each row against the block of that time | That misses a row that is wrongly old, and the sums of tallies that have passed one another. |
| It checks the rows that the survivor has read, against its own and an index of the backlog | The survivor applies a write within its range before anyone has seconded it, so a wrong row taints later history. The straggler would have to evaluate all of it, without applying any, and the records pile up as above. |
| It fetches all blocks into memory first | The stall is still a part of the absence, and only two or three times shorter, by my estimate. |
| **It jumps to the others' floors, and takes each key's missed writes when that is first touched** | This is the cure, and the rest of this page. |

## What the cure needs

- The survivors index the backlog by key as they spill it, since building that at need takes as long as reading it. An entry is a key's last row, or the sum of its deltas, less the effects that the straggler had applied before it left.
- A load on the straggler goes through that index, and writes the result. Blocks that are replayed later must skip such keys. Versions cannot tell which those are, since deleted rows have none and tallies pass one another. So the set must be journaled, or a crash must cost the range a copy.
- Until the last block, the replica is current but gives no scan, copy, page, proof or mark, and its change log is out of order. A restart of the survivor loses the index, and the straggler's rows are then neither old nor new, which W10 does not allow for.

Each of those is a new rule of safety, with new messages and facts. I judged a hurried version more dangerous than the stall, which comes only in the seconds after an absence during which the same failure would have stopped the range altogether.

## A second look

We looked again for something simpler, and built nothing. On four quiet cores the story stalled for 7.4 and 6.5 s with [the cheaper return](what-a-return-costs-the-survivors.md), and for 7.5 and 4.4 s without. It gave up 19,000 to 58,000 transfers.

- **Full priority** it has already. Neither replay nor blocks wait while the range needs the straggler.
- **Each key's net effect** would save little. Three of a transfer's five rows are new: two ledger rows and an outcome. So even if all balances merged, three fifths of the store's work would be left, and the merging would fall on the survivor.
- **A faster replay** has no single lever. Of the straggler's protocol threads, applying takes 30%, fetching rows 12%, fresh pages 9%, and dropping records, comparing and handing off about 6% each. The store's writer takes a third as much as those threads, so it would be the limit at three times the speed.
- **Balances first, and new rows later,** still takes a part of the absence. It also needs a filter of the keys that are yet to come, and the same bars on scans, copies and proofs as the cure.

Any way whose stall does not grow with the absence needs a record for each key that is independent of the survivor's store. Only the survivors can keep that, during every absence, just when they have least time to spare.
The larger backlog makes the window longer: a replica that would have taken a copy, and so abstained, now replays and is waited for.

## A third look

We profiled the story, tried to make the replay several times quicker, and **got a seventh**. The stall is as open as it was.

**Nothing paces or idles the straggler.** Throughout the stall its protocol thread either ran or waited for a core. The survivor's took a quarter of one. Ranges end their replays within about the last fifth of the stall, so a fairer order would gain at most that.

**The profile is flat.** An effect cost 11 µs on a host with a load of 100 to 200. The dearest line, the miss in the index of slots, had 8%, and all parsing of writes about 12%. No other line had over 3%.

| change | µs for an effect | |
|---|--:|---|
| Effects, places in the index and slots are fetched into the cache ahead of their use | 10.4 to 9.8 | single runs, one after the other |
| Also, records without a body are used again at once, and a sweep looks each record up once | 11.9 to 10.7, 12.6 to 10.6, 11.3 to 9.4 | both changes against neither |
| An effect that is gone elsewhere gets a record that is finished from the start ([patch](a-second-failure.patch)) | 9.9 to 10.2 | it lost |

In the last two rows, two clusters with the two builds ran side by side on the same four cores, each at 7,000 transfers a second with an absence of 40 s, so that they met the same noise. The builds were incremental ones.
**Their stalls show no gain:** 7.5, 8.2 and 5.6 s before, and 7.7, 5.9 and 6.1 s after. The wait for a core was most of those. No run had quiet cores. The first two changes leave the simulator's digest as it was, which we checked on 150 seeds before the sweep's was added.

Later, with the host's load at 20 to 55 and 5,000 transfers a second, two such pairs stalled for 3.8 and 3.3 s before, and 3.0 and 2.5 s after, and gave nothing up. The build before was the shipping one, and the other was incremental.
The story itself still shows its bug. Its one run with the changes met a load of 155, stalled for 14.4 s, and gave up a million transfers, which is more than were sent after the second failure.

We had expected a third from fetching ahead, since the misses stood out in the profile. One run after the other even showed 10.4 against 7.5 with the patch, which was the host's mood.

| not built | why not |
|---|---|
| No records, and one net sum for each key of a block | About twice as quick, by the profile. But a change log needs every write, a run of several blocks needs the records to outlast a crash, and so does a third replica that is further behind. That leaves small clusters without backups. |
| No second look-up of a block's rows once they are loaded | About 7%, for a note of which pins belong to which blocks. |
| The store merges the backlog behind the protocol's back | The straggler may report floors only for what its own disk has, or the survivor's would be the only copy. So it must still fetch and index all of it first. |

With lanes the replay is spread over them already. The store's writer takes a quarter as much as the protocol does, so no work on the protocol can give more than four times.

The look did turn up [a wrong answer](../bugs/a-straggler-abstains-when-its-blocks-are-late.md): the wait ended by itself whenever blocks were a second late.
