# A source whose reads hung was never left

Status: fixed.

**How it showed.** A disk stopped answering reads, while its journal still synced and its node answered probes. Copies from it waited without end, though two other replicas had the rows, and four of them took all of a newcomer's slots.
The reproductions are `a-source-whose-reads-hang-is-never-left.py` and `a-copy-waits-for-ever-for-a-source-that-cannot-read.py`, in `testing/reproductions/moves/`.

**The cause.** A source was judged only by its mean rate, only in the first half of a copy whose size was known, and not if its last piece had waited for the rate limit.

**The fix** is in `replica/catch_up/source.rs`. The taker adds up the time in which its own disk was idle and nothing but new writes came. After 10 s, and whatever the rate limit explains, it leaves the source, and turns to the one that has stalled least often.
The wait doubles with each stall of that source, up to 640 s, so a copy also ends if every source is merely very slow. The only source is left after 640 s too, which discards the tail that has piled up.

**The tests** are the last three scripts in `schedules/copies.rs`, with the mutants `bug-source-hangs`, `bug-source-hangs-again` and `bug-source-patience`.
Leaving such a source would hide the breakages `bug-source` and `bug-silent-source`, so their scripts now also demand that the taker turns elsewhere without that wait.

**A fix that failed.** Counting a stalled source as one with a rate of zero left each source only once. When all had hung once, the copy could wait for ever for one that hung again, and
[nothing else ended it any more](many-overwrites.md).

**What it cost.** A source that stalls for 10 s costs the whole copy so far, as one that is dead for 10 s always did.
