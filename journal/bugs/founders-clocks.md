# The founders' wrong clocks refused all writes, or stopped expiry

Status: fixed in part.

**How it showed.** Fresh machines were founded before NTP had set their clocks. With clocks two days ahead, every write was refused as expired for a day. With clocks a year behind, no outcome would have expired for years.
`tessera status` was healthy in both cases. The reproduction is `testing/reproductions/stalls/founders-wrong-clocks-are-never-made-good.sh`.

**Cause.** The founders' clocks set the first [horizon](../decisions/expiry.md), and nothing checked them. The horizon never moves back, and moves on no faster than time is seen to pass.

**Fix.** `tessera init` compares the founders' agreed time with its own clock, and founds nothing if they are over a minute apart. A minority of wrong clocks is outvoted as before. The rules of expiry are unchanged.
`tessera status` also raises an alarm if the horizon is over a minute ahead of its own clock.

**Fixes that were rejected.** A running cluster cannot make the error good. A horizon that moved back might uncover ids whose outcomes were dropped, and a resend would pay twice. And to the nodes, clocks that
are set forward to the truth look the same as clocks that all jump ahead of it, so a horizon that followed them would expire outcomes early.

**Tests.** The reproduction, with its default and with `BY=-31536000`, and `founders_whose_clocks_are_far_from_ours_are_refused` in `crates/tessera/src/founding.rs`.
A second reader found no fault in the fix, and added `a_horizon_that_is_ahead_of_this_clock_raises_an_alarm` in `alarms.rs`.

**Cost.** An operator whose own clock is over a minute wrong must set it, or run `tessera init` elsewhere.

**What is left.** If the machine that runs `tessera init` has the same error, as it has when it is one of the founders, no clock in sight is right. The reproduction shows that with `OPERATOR=wrong`, and is expected to fail.
No outcome expires early then: a horizon that is ahead stands still until the clocks have reached it.

**A later attempt.** A young cluster was let date itself anew: until the horizon's first step was due, which is 5.6 minutes by default, it followed any large jump of all clocks. No outcome has been dropped by then, so nothing could pay twice.
In the simulator the horizon did follow, and each direction broke promise 4. Forward, the simulator's monitor found the horizon ahead of a payment that was seconds old. Backward, an id that had been refused as expired was no longer refused,
although its client had been told that it never runs. `a_jump_of_all_clocks_just_after_the_founding_expires_nothing` and `an_expired_id_does_not_run_when_all_clocks_go_back_just_after_the_founding` in `clocks.rs` hold both.
To the nodes, these two stories are the same as founders whose clocks are put right. So the choice is between a wrong answer and founding an empty cluster again, and the attempt was dropped.
