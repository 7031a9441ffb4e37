# A range that compressed well fitted no disk

Status: fixed.

**How it showed.** A range of padded ledger rows took 50 MiB on the disk and 1 GB before compression. An empty disk of 256 MiB had no room for its copy, so a drain never ended
(`testing/reproductions/no-room/a-range-that-compresses-well-fits-no-disk.py`).

**The cause.** The source's estimate is of bytes on its disk, but the taker compared it with the bytes that had arrived, which are not compressed. Once those passed the estimate it took them for the
range's size, and asked for a quarter of that as slack. The store also kept room for compacting the copy by its size before compression.

**The fix.** The store reports what the copy's tables take of the disk so far, and both sums go by that (`copy/draft.rs`, and `on_staged` in `replica/catch_up/incoming.rs`).

**The test** is `a_copy_is_reckoned_by_what_it_takes_of_the_disk`, in `crates/store/tests/room.rs`. The simulator's store does not compress, so only the reproduction shows the taker's half.

**What it cost.** Nothing. The progress that `tessera status` shows for such a copy still counts bytes as they arrive, and so nears its end too soon.
