# Several kinds of large request together take over a gigabyte

**This is still open.** Five of its causes are fixed, and the fix for the sixth is known, but conflicts with two other reproductions.

**How it shows.** Callers keep appending to values of 1 MB, putting such values and scanning over them
(`testing/reproductions/crashes/several-kinds-of-large-requests-take-over-a-gigabyte.py`, which is expected to fail). A flood of puts of 4,000 bytes did as much.

**Where the bytes were.** A build that recorded the stack of each large allocation ran on three cores of a very busy machine. The mixed load grew a node by 812 to 1,621 MiB,
and the puts by 779 and 1,411 MiB. These are the highest figures of several runs, so they do not add up.

| what | MiB | now |
|---|--:|---|
| Freed memory, which the allocator kept for a second | up to 980, and usually 300 to 400 | A node of the full size gives it back after each 64 MiB of large blocks (`crates/tessera/src/allocator.rs`). |
| The store's buffers, under puts of 4,000 bytes | 480 at the lower peak | What a transaction writes beyond its first KiB counts four times against a buffer, however small its rows are. |
| Blocks for a straggler | 427 | An effect is allocated at its size, where its last small write doubled it. They may still take 512 MiB. |
| Scanned rows | 247 | A thread that scans waits while 16 MiB have not been taken. Results that wait for a peer or a caller have no new bound. |
| Requests at their coordinator, and their copies in letters | about 170 | Requests of over 4 KiB have a room of 20 MiB, and smaller ones keep 128 MiB (`admission/bulk.rs`). |
| Records, and writes on their way to the store | about 380, and 165 | Unchanged. Their bounds are 1 GiB and 256 MiB. |
| The journal's ring, and loaded rows | 124, and 110 | Unchanged. |
| RocksDB, with the slack of its allocator | 200 | Unchanged. |

With these fixes the reproduction grew a node by 1,038 MiB, while a compiler shared its cores.

**The fix that is left.** A replica gave no vote to a share of over 4 KiB while its node's records, unstored writes, unsent results and unwritten blocks together took over 160 MiB.
With that too, the reproduction grew a node by 799 and 675 MiB, and puts of 1 MB alone by 575. With 192 MiB, and without the fixes for effects and requests, it was 977 and 913 MiB, and 531 for the puts of 4,000 bytes.
It was taken out because `a-restart-asks-for-the-same-bodies…` and `a-second-start-needs-nine-times…` stage their faults by filling the records with large requests, and could no longer do so.
They need another way to fill them first. Even then the bounds would not provably add up to under 1 GB: bodies that a replica fetches, computed writes, unread answers and the caches are not refused by that sum.

More cores let more bytes through in a second. That no longer adds to the freed blocks that the allocator keeps, but it does add to the records, which are kept for a time.

**Tests.** `large_blocks_go_back_to_the_kernel…` in `tessera`, `small_rows_bring_on_a_drain_sooner…` in `store`, `scanned_rows_count_as_loaded_ones_do` in `node`, and `large_requests_have_a_smaller_room…` in `protocol`.

**Cost.** A burst of large requests is refused sooner, and touches more fresh pages. Transactions that write many rows, such as the benchmark's opening of accounts, reach the disk in files of about a quarter the size.
The allocator is wrapped in `unsafe` code, and each free has one more comparison. None of these costs was measured.
