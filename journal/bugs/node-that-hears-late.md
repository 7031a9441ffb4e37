# One node that heard late stalled the healthy ones

Status: fixed.

**How it showed.** The link that brought one node its letters was congested. It still sent at once, but heard seconds late, and the five healthy nodes failed a third or more of their transfers for as long as any client used it.
The reproduction is `testing/reproductions/stalls/one-node-that-hears-late-stalls-the-healthy-ones.py`.

**The cause.** Its attempts stayed undecided until it had read the votes. A replica took an attempt from a slow proposer only if more than eight waited behind it, but one waiter is enough to hold up a hot key elsewhere.

**The fix.** From a proposer that takes 160 ms, and four times as long as a quorum, a replica takes any attempt that anything waits for (`replica/chase.rs`). A coordinator that takes half a second gets one vote at a time from each replica (`admission/votes.rs`).

**The tests** are `one_waiter_is_enough_to_take_an_attempt_from_a_coordinator_that_hears_late` and `a_coordinator_that_hears_far_too_late_holds_one_key_at_a_time`, with the mutants `bug-one-waiter` and `bug-late-coordinator`.
`a_node_that_hears_late_still_commits_one_request_at_a_time`, with `bug-late-coordinator-starved`, guards against refusing too much.

**What it cost.** The late node's concurrent calls to one range are refused as overload, and their clients must go to another node. A replica cannot let more of them through, since it does not know which keys others will want in the next second.
