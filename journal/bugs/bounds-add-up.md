# Several kinds of large request together take over a gigabyte

Status: fixed.

**The floods that were tried now stay within the memory that a node is told of.**

**How it shows.** Callers keep appending to values of 1 MB, putting such values and scanning over them
(`testing/reproductions/crashes/several-kinds-of-large-requests-take-over-a-gigabyte.py`). A flood of puts of 4,000 bytes did as much.

**Where the bytes were.** A build that recorded the stack of each large allocation ran on three cores of a very busy machine. The mixed load grew a node by 812 to 1,621 MiB,
and the puts by 779 and 1,411 MiB. These are the highest figures of several runs, so they do not add up.

| what | MiB | now |
|---|--:|---|
| Freed memory, which the allocator kept for a second | up to 980, and usually 300 to 400 | A node gives it back after each 64 MiB of large blocks (`crates/tessera/src/allocator.rs`). |
| The store's buffers, under puts of 4,000 bytes | 480 at the lower peak | What a transaction writes beyond its first KiB counts four times against a buffer, however small its rows are. |
| Blocks for a straggler | 427 | An effect is allocated at its size, where its last small write doubled it. They may still take 512 MiB. |
| Scanned rows | 247 | A thread that scans waits while 16 MiB have not been taken. Results that wait for a peer or a caller have no new bound. |
| Requests at their coordinator, and their copies in letters | about 170 | Requests of over 4 KiB have a room of 20 MiB, and smaller ones keep 128 MiB (`admission/bulk.rs`). |
| Records, and writes on their way to the store | about 380, and 165 | Their bounds are still 1 GiB and 256 MiB, but large shares go by the account below. |
| The journal's ring, and loaded rows | 124, and 110 | Unchanged. |
| RocksDB, with the slack of its allocator | 200 | Unchanged. |

With the first five alone the reproduction grew a node by 1,038 MiB, while a compiler shared its cores.

**One account.** A replica gives no vote to a share of over 4 KiB while its node's records, unstored writes, unsent results and unwritten blocks together take over 160 MiB (`admission/bulk.rs`).
Unwritten blocks also slow heavy attempts down, as records do. The reproduction now grows a node by 841, 799 and 874 MiB, on five busy cores. It was not run on a larger or an idle machine.
With the account but without the allocator's bound it was 976 MiB, so that bound stays.

The account only withholds a first vote, as the bound on the records does. Recovery, fetched bodies, catching up and the system range never ask it, and a quorum of others outvotes a full replica.
A replica that has forgotten its latest large share always has room for the next. Without that, the records of a range that has no majority, or those of small requests, would keep large requests out of every busy range of the node for as long as they lasted.

**Medium shares.** At first the account refused nothing smaller. With one node down, a flood of puts of 3,900 bytes grew a node by 905 MiB at the default `--fence`. With `--fence 10s` it filled the records to their bound of 1 GiB, and the node grew by 3,320 MiB
(`testing/reproductions/crashes/a-flood-of-small-puts-takes-over-a-gigabyte.py`). Shares of over 1 KiB and up to 4 KiB now go by the same account, from 200 MiB on, so that a flood of large ones leaves them room.
Each replica takes 40 KiB of them in each period of two fences whatever the account says, so that a flood in one range does not close the others.
On a busy machine the reproduction now grows a node by 746 MiB in 40 s, and by 754 MiB in 100 s. Beside it the old build passed 1,024 MiB, where the script stops.

The allowance was first renewed by each replica's own clock. Only 6 requests got through in ten periods, presumably because the replicas fell out of step and spent it on different ones. It now goes by the attempts' own times.

**Whether it refuses transfers.** A second reader counted the votes that the account withheld, on real processes. Three nodes and a saturating load shared three busy cores, one node was down, and each run took 8 to 15 s.
A plain transfer's share took at most 523 bytes, so the account is never asked about it.

| transfers | `--fence` | a second | the account's peak, in MiB | medium shares refused |
|---|---|--:|--:|--:|
| plain | 250 ms | 24,200 | 96 | none is medium |
| of 10 legs | 250 ms | 6,300 | 74 | 0 |
| of 18 legs | 250 ms | 4,400 | 65 | 0 |
| with rows of 1,500 bytes | 250 ms | 9,600 | 129 | 0 |
| of 10 legs | 3 s | 4,800 | 151 | 0 |
| with rows of 1,500 bytes | 3 s | 7,400 | 200 | 8% |

So in an outage, at the default fence, transfers of 10 legs or with such rows would begin to be refused at roughly 15,000 a second on each node. That figure is extrapolated.
In the simulator, a full range took 20 to 22 medium shares in twenty periods, whether a coordinator's clock was 1.9 s off or two days ahead, or all clocks had jumped two days ahead and back.
No test needs the replica's own clock to end a period.

**Small shares.** For long the account refused no share of up to 1 KiB, since such a flood looks like ordinary transfers. With one node down and `--fence 30s`, a flood of puts of 800 bytes grew a node by over 1,024 MiB.
Now those go by the account too, from twice its size on, which is 320 MiB. Each replica takes 32 KiB of them in each period whatever the account says.
The account also follows the node's memory: it is a sixteenth of what lies beyond 512 MiB, between 32 and 160 MiB.
On nodes that were told of 1 GiB, with one down and `--fence 30s`, a flood of puts of 50 bytes was refused from 64 MiB of records on, and the nodes peaked at 517 MiB.
Twenty floods of other shapes, with all nodes up, peaked at 92 to 546 MiB. `a_flood_of_small_shares_stays_within_a_few_times_the_account` was expected to fail and now passes, and its mutant is `bulk-small`.
With one node down and the default fence, 30,800 transfers a second held 132 MiB of records. So a node would begin to refuse transfers in an outage at roughly 75,000 a second, or 15,000 if it has 1 GiB. Those figures are extrapolated.

With ample memory, one node down and `--fence 30s`, a flood of puts of 50 bytes still took 2.4 GiB. That was mostly the cache of rows, but a longer flood showed [a further bug](refusals-fill-memory.md).

**What is still open.** The sum is not proved for large requests: each range may keep four bodies, or twelve on a full node, whatever the account says, which adds up if large requests reach many ranges. Fetched bodies, computed writes, unread answers and the caches are not refused by it either.

**Tests.** `large_blocks_go_back_to_the_kernel…` in `tessera`, `small_rows_bring_on_a_drain_sooner…` in `store`, and `scanned_rows_count_as_loaded_ones_do` in `node`. In `schedules/weight.rs`, `large_shares_go_by_the_sum…`,
`a_range_without_a_majority_keeps_no_large_share…` and `large_requests_have_a_smaller_room…`, with the mutants `bulk-votes`, `bulk-reserve` and `bulk-requests`. No test shows that an effect is allocated at its size, or that unwritten blocks are counted.
For medium shares there are `a_flood_of_medium_shares_goes_by_the_account…` and `a_full_node_takes_medium_shares_again…`, with the mutants `bulk-medium` and `bulk-allowance`.

**Cost.** A burst of large requests is refused sooner, and touches more fresh pages. While something else fills the account, a range takes only about one large request in the time that it needs to forget one,
or [in two fences](large-shares-keep-their-room.md) if that is sooner.
While the account is over 200 MiB, even if small requests filled it, a range takes only about 80 KiB of medium shares a second, and less with a longer fence.
Transactions that write many rows, such as the benchmark's opening of accounts, reach the disk in files of about a quarter the size.
A scan's wait for the core thread counts as time at the disk in the disk's budget. The allocator is wrapped in `unsafe` code, and each free has one more comparison. None of these costs was measured.
