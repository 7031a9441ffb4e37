# A wide large request keeps losing to streams of others

Status: fixed.

**This is fixed.**

**How it showed.** In the simulator, [the account for large shares](bounds-add-up.md) was kept full. One caller sent a large transaction over three ranges every 50 ms, and three others each sent
one to a single range just before it. Every node was up. In 15 s, 162 of the narrow requests got through, and 3 of the 300 wide ones. It was not tried on real processes.

**Cause.** A replica of a full node gives [its room for a large share](large-shares-keep-their-room.md) to the first that asks. A wide request must be the first in all of its ranges at once.

**Fix.** While the account is full, the routes of several ranges that ask a replica in one period draw lots for one more share in the next (`admission/bulk.rs`). A lot is a hash of the route and the period, so every replica
computes the same one without a message, and asking more often does not improve it. The lowest lot wins in all of its ranges. Medium shares take part too, with lots of their own.
The wide request now gets through 31 times in those 15 s, which is once in each period, and 16 times against two streams that each span two of its ranges. The draw only lets a first vote be given, so no answer depends on it.

**Cost.** A replica of a full node takes one more large share in each period. That was not measured on real processes. The draw is a fair chance and not a queue: a request must be sent again to collect its
room, wins less often the more routes compete with it, and shares its lot with other requests of the same route.

**Test.** `a_wide_large_request_is_not_kept_out_by_streams_of_others` in `schedules/weight.rs`, with the mutant `bulk-draw`.
