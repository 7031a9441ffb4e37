# Large requests are kept out by one in doubt, or by their own earlier tries

Status: fixed.

**This is fixed.**

**How it showed.** Both cases were found in the simulator, with [the account for large shares](bounds-add-up.md) kept full and small writes in every range.

- A large transaction was in doubt because its other range had no majority. The healthy range refused large requests for other keys, although it had a majority.
- One caller sent a large transaction over three ranges again and again. With 10 or 50 ms between tries, none of 3,600 got through, although nobody else sent anything large and every node was up.

**Cause.** A replica of a full node had room for one large share, and got it back only when it forgot that share. An attempt in doubt is not forgotten. A refused attempt is, but
it keeps the room until then in each range that voted for it. Ranges forget at different moments, so each try took the room that had just come free, and was refused where the try before it still was.

**Fix.** The room is also free for the first share of each period of two fences, which is half a second by default (`admission/bulk.rs`). The period is taken from the attempt's own time, so it is the same
at every replica of every range. Freeing the room as soon as an attempt is invalid was not tried, since the body stays, and a caller could then fill the memory with refused tries.

**Cost.** A range that cannot forget now takes in one more large share in each period, up to the bound on all records, where it took none. That was not measured on real processes.
Large requests of several callers compete for the room, and the first of a period gets it. A wide one [has a draw of its own](wide-requests-lose-to-streams.md).

**Tests.** `a_large_attempt_in_doubt_keeps_no_other_out_of_its_range` and `a_wide_large_request_is_not_kept_out_by_its_own_earlier_tries` in `schedules/weight.rs`, with the mutant `bulk-period`.
Since the draw lets the wide request in too, only the first of them catches that mutant.
Random seeds do not reach the account, since their values are small and `tiny-limits` leaves its limit alone.
