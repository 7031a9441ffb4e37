# The order of ages cost the fast path under version 9, and once in each move

Status: fixed.

**Found by** the mutant `R14-spans-too-early`, which began to survive, and by `no_step_of_a_move_keeps_a_hot_key_waiting`. No release has it.

**How it showed.** Under version 9 a write was voted above whatever had overtaken it, even on other keys, so the mutant changed nothing.
In a move, the longest wait on a hot key rose from 1.38 to 1.86 ms.

**Cause.** A replica votes above all that it has witnessed when a share has a higher limit of ages than the last (L3). A share of
version 9 has no limit. That counted as the highest when it came, and was noted as the lowest. A learner had noted none before its first vote.

**Fix.** The limit is noted as it is compared, and a learner passes and notes the limits of the shares that it gets.

**What lost.** Taking a new replica to have passed every limit is shorter, but needs a new argument about stalled attempts that it has
only copied. The first guess at the move's cause was `inherit`, which forgets the limit, but the trace showed the learner's first vote.

**Tests.** `a_write_keeps_its_fast_path_beside_later_writes_of_other_keys` with the mutant `L3-no-limit-is-the-lowest`, and the test of the move.
