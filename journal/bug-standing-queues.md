# A burst on hot accounts left a collapse that did not end

This is open again for nodes that are short of CPU, as the last part tells.

**How it showed.** After two seconds of too many transfers among hot accounts, the cluster stayed busy at half its capacity, and answered next to nobody before they had sent their request again. Under lasting overload it did the same.
The reproductions are `a-burst-on-hot-accounts-never-ends.py` and `overload-answers-nobody-in-time.sh`, in `testing/reproductions/stalls/`.

**The cause.** The excess was queued in order, for longer than the clients' timeout, and their resends kept the queues full. A hot key's queue held up to a second of its work, and the inbox added 250 ms or more.

**The fix.** A key's queue takes an eighth of what it has lately served (`admission/queues.rs`). Once the inbox has had to refuse a request for its age, it keeps requests for only 20 ms, until it has refused none for 250 ms.
A request that has room, but yields to envelopes, waits at most 500 ms (`node/src/inbox.rs`).

**The tests** are `the_queue_of_a_hot_key_stays_short`, with the mutant `bug-long-queue`, in which the longest wait is 865 ms without the fix and must be under 300 ms. The simulator has no inbox, so that has two unit tests with times of their own:
`a_standing_queue_is_kept_short_until_it_has_refused_none_for_a_while` and `a_request_that_only_yields_to_envelopes_does_not_wait_without_end`.

**What it cost.** Bursts on one key are refused sooner, and must be sent again. After a stall of over 250 ms, all that has waited 20 ms is refused together. In one run of the second reproduction on three cores, a hot account carried 21,891 transfers a second with the fix and 21,121 without. Offered
three times that, it answered 16,677 a second within 300 ms, and 1,187 without the fix. Its own cost at the peak has not been measured, but [all the fixes together](../docs/benchmarks.md#what-the-fixes-cost) lengthen the tail there many times, and this one is a suspect.

**Still open on slow nodes.** The first reproduction [failed twice in seven runs](promise-checks.md#the-reproductions) on few or busy cores. It was then given eight cores of its own, on a machine whose other cores were busy.
Each row is one run. Where the nodes were stopped for part of the time, the flood that measures their capacity was cut by as much.

| nodes | capacity | answered 30 to 40 s after the burst, where half is demanded |
|---|--:|--:|
| as in the script | 3,585/s | **30%** |
| the same | 3,673/s | **31%** |
| the same | 3,293/s | **20%** |
| with `--requests-max 256` | 3,945/s | 100% |
| stopped for half of the time | 670/s | **15%** |
| the same, with `--requests-max 256` | 1,530/s | 87% |
| stopped for two thirds of the time | 271/s | 100%, but the flood had overwhelmed them, so the load that followed was very light |

In ten seconds of the first collapse, the clients sent 825,000 requests for 18,000 new transfers. The nodes answered 17,000, after 690 ms on average, and the clients wait only 400 ms, so just 5,500 answers counted.
Replicas refused 598,000 votes, and counted 104,000 invalid attempts. So much of the CPU went to attempts that a coordinator had let in, and that a hot key's queue then refused.

The likely cause is that a coordinator always has room for an eighth of `--requests-max`, which is 512 calls, however slowly it answers (`ROOM_MIN_DIVISOR` in `admission/requests.rs`). For six slow nodes that is about a second of work.
A coordinator also believes for only 40 ms that a key is jammed. The two runs with less room support this, but they lowered the inbox's bound too.

**What was not built.** A lower floor on that room, or one that follows the time that answers take, is the fix to try. The same floor is what lets requests in while slow disks or distant peers hold the answers up,
so it cannot be lowered without measuring those cases again. The reproduction is expected to fail, though it may pass on a faster machine. The other tests above must still pass.
