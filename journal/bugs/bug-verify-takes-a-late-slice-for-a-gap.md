# `verify` takes a slice that is a moment late for a gap

Status: fixed.

**Who found it.** The command test `a_sound_archive_whose_tick_was_lengthened_is_verified_and_exported_after_a_move`, which failed in 4 of 36 runs on busy cores.

**How it showed.** Just after a move, `backup verify` said that a sound archive lacked the writes from the last tick up to the move.

**Cause.** The new replica ships the times after the move, and the others those before. [Each slice now waits for a second log](../decisions/two-logs-for-each-slice.md),
so the earlier one can come half a second after the later. In 25 moves with `verify` running again and again, two had such a hole, and the longer was gone after 0.6 s.
With release 0.10.0 none had. `verify` looked twice, but with no pause between.

**Fix.** While there is a hole that ends within the last 5 s, `verify`, an export and a restore keep looking, for 5 s at most.

**What the first fix missed.** It changed only `verify`. The test then failed in 4 of 132 runs, in the export before it.

**An option that lost.** The feed tells a gap from a backlog by the nodes' notes of what they owe. A dead node's note never changes, so `verify` would then pass a real gap for as long as that node is a member.

**Cost.** A real gap that is only seconds old is reported up to 5 s later.

**Test.** `a_hole_that_has_only_just_opened_is_given_time_to_be_filled`, in the archive's tests.
