# Four mutants that survived their scripts

Status: a record of the builds that it names.

After seals, the new rule for a dispute's winner and the removal of versions 7 and 8, four mutants passed the scripts that they name. Each rule is still needed. We did not bisect, so only the
cause of `W1-word` was read in the code.

| mutant | why it survived | what catches it now |
|---|---|---|
| `W1-word` | An outvoted replica now refuses a plain word to keep its rows, so the broken check no longer decided anything | The script sends the forced word too. With the mutant, all three replicas then end with 89 for 9 |
| `hold-probe` | It had no script of its own, and the one that it named caught it by chance | A new script: a decision reaches the third replica within 8 ms if that has just probed, and not otherwise |
| `W10-fresh-rows` | Probably timing. A copy of the script that only ran the cluster for 0 ms after the restart caught it | The script also plays with a third replica that has missed the row's last write |
| `W2-present` | Not traced | Three other scripts fail, and it names two in which the payee is credited |

For `W10-fresh-rows` we played 72 variations of version, wrong row, timing and restarts, all of which pass without the mutant. With a wrong balance of 90 and a stale third replica, all 18 caught it.
With a third replica that was not stale, 12 of 36 did.

No case or assertion was removed. `a_sound_replica_is_waited_for_although_the_third_abstains` stays, but no longer shows that `W2-present`'s rule is needed.
