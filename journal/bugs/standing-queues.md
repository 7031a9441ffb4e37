# A burst on hot accounts left a collapse that did not end

Status: fixed.

**How it showed.** After two seconds of too many transfers among hot accounts, the cluster stayed busy at half its capacity, and answered next to nobody before they had sent their request again. Under lasting overload it did the same.
The reproductions are `a-burst-on-hot-accounts-never-ends.py` and `overload-answers-nobody-in-time.sh`, in `testing/reproductions/stalls/`.

**The cause.** The excess was queued in order, for longer than the clients' timeout, and their resends kept the queues full. A hot key's queue held up to a second of its work, and the inbox added 250 ms or more.

**The fix.** A key's queue takes an eighth of what it has lately served (`admission/queues.rs`). Once the inbox has had to refuse a request for its age, it keeps requests for only 20 ms, until it has refused none for 250 ms.
A request that has room, but yields to envelopes, waits at most 500 ms (`node/src/inbox.rs`).

**The tests** are `the_queue_of_a_hot_key_stays_short` and, with the mutant `bug-long-queue`, `the_queue_of_a_busy_key_stays_short_in_its_first_burst`, in which the longest wait is 853 ms without the fix and must be under 300 ms. The simulator has no inbox, so that has two unit tests with times of their own:
`a_standing_queue_is_kept_short_until_it_has_refused_none_for_a_while` and `a_request_that_only_yields_to_envelopes_does_not_wait_without_end`.

**What it cost.** Bursts on one key are refused sooner, and must be sent again. After a stall of over 250 ms, all that has waited 20 ms is refused together. In one run of the second reproduction on three cores, a hot account carried 21,891 transfers a second with the fix and 21,121 without. Offered
three times that, it answered 16,677 a second within 300 ms, and 1,187 without the fix. Its own cost at the peak has not been measured, but [all the fixes together](../measurements/cost-of-the-fixes.md) lengthen the tail there many times, and this one is a suspect.

The inbox's part now holds only for requests that name no [deadline](../decisions/deadlines.md), and lies with its tests in `protocol/src/flow/intake.rs`.

On nodes that are short of CPU this was not enough, and [a second fix](resends-keep-slow-nodes-overloaded.md) followed.
