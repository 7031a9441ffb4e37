# A replica that seemed down forgot attempts without comparing them

Status: fixed.

**How it showed.** In a script of the archive, links stalled for 4 s and then flowed again with nothing lost. The wrong replica was never outvoted, and kept its row.

**Cause.** A peer that seemed down was sent reports of floors, but no lists of checks. The checks that a straggler has missed go out only when it subscribes again, and with no letter lost it has no reason to.

| option | verdict |
|---|---|
| Always send the whole list | A dead peer confirms nothing, so each list would repeat up to two seconds of checks, eight times a second, just when a node has failed. That was counted, and not measured. |
| Send it no reports either | A replica that hears but is not heard depends on them. |
| Send only the new checks, as a list from the last report on | The recipient would count all earlier ones as compared, although they may have been lost. |
| **Send only the new checks, in a list that is complete for no floors** | Chosen. It is the form that missed checks already have, and takes 22 bytes for each attempt. |

Pending disputes now go to such a peer too.

**Test.** `a_replica_that_is_taken_for_down_is_sent_checks_with_the_reports`, with the mutant `W1-bare-report`.
