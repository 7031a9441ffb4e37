# A kill just after a planned reboot needed an operator

Status: fixed.

**Who found it.** An independent, model-run test that checked a record of clients' requests under faults.

**How it showed.** Beside a dead node, another was stopped cleanly and rebooted, and was killed within a second of its start. After its next start their ranges waited for `tessera node trust`.

**Cause.** [The token of a clean stop](../decisions/clean-stops.md) proved the disk only to the very next start, and only in memory. That start had journaled its doubt, and was still giving the dead node its second to answer.

**Fix.** The proof holds for as long as the anchor has proved every start since the one that followed the stop. Such a run of starts has lost nothing, so it is the same as one start that was paused.
The node's own last unproven start shows whether the run is unbroken. A token that was used stays in the journal, ahead of the fact that says so. No form is new, so this works at version 8. An earlier release takes such a token for unused, and finds its own name in the row.

Two more cases of the kind were mended with it:

- A kill between the first batch of that start and the raising of the anchor left no anchor, and so passed for another reboot. A start that finds no anchor now leaves one at once, which names only itself.
- A second planned reboot within that second left no token. It does now, if each replica in doubt has heard a majority, which would have told of any other start from the same stop.

**What failed.** A first form ignored the new kind of anchor on any disk that lacked its start. An old disk was then only unproven, and the word for reboots trusted it: two scripts in `late_words.rs` lost a write.
It is now ignored only on the very journal that the start began on. Journaling the disk as whole was not tried, for [the reason that was known](../decisions/clean-stops.md#what-was-weighed-and-dropped).

**Cost.** One small fact after each checkpoint.

**Tests.** In `clean_stops.rs`: `a_planned_reboot_needs_no_word_however_soon_the_node_is_ended_again`, `a_planned_reboot_may_follow_another_that_still_waits_for_the_dead_replica` and
`a_kill_does_not_bring_back_the_proof_that_a_reboot_has_ended`, with the mutants `R14-token-kill` and `R14-token-unlinked`.

**What it missed.** A second planned reboot [still needed a word](a-second-planned-reboot-at-a-new-address-needs-an-operator.md) if it came before the first token was used up.
