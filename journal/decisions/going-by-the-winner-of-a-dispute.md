# Going by the winner of a dispute

Status: current.

After `range resume --keep`, two ranges could stay stuck: [after a restart of the wrong replica](../bugs/keeping-the-right-replica-leaves-two-ranges-stuck.md), and [beside a wrong replica that was away](../bugs/a-wrong-replica-that-is-away-leaves-two-ranges-stuck.md). Both were first staged in the simulator, in `upheld.rs`.

**The cause is one circle.** The payee's range believes nobody on an overdraft, so the kept replica cannot apply the payments behind it. The wrong replica has applied one of those, so it can get no copy. And without its copy it gives no word that would free the payee's range.
That range had to *infer* that one word was enough, from who had abstained, who had taken a word back and who was absent. Each fix added a way to infer it, and each left a schedule out.

## Options

| option | why not |
|---|---|
| Journal how far a dispute taints | It cures the restart alone. |
| Let an outvoted replica take a copy that lacks what it has applied | Other ranges may have forgotten those attempts on its word, and its floors would have to fall. |
| An abstention names the outvoted replicas, whose words are dropped | Two repaired replicas name each other for ever. A wrong replica that was never outvoted is named by nobody. |
| Keeping a replica outvotes every holder that has not borne it out | An absent replica may be the only one with a ruling that the other range has forgotten, and an outvoted one gives none. It would also overwrite a right third after a wrong choice. |
| Send the winner's ruling as a delegate would, which needs no new form | Two ranges that have both halted need each other's *parts*, and so does a hub. |
| **The winner says that it has won** | Chosen. |

A replica wins if an operator keeps it, or if it is a witness whose check stands in a settled dispute. When another range asks it again about an attempt that was then under way, it says so, and is believed whoever contradicts it.
`is_one_left` and the list of replicas that had taken their words back are gone, and with them the safety condition that no test guarded. The same rule frees a third stall, which nobody had reported: an outvoted replica dies before it has taken its word back, and the third replica has only a copy.

How far a win reaches is journaled, as the taint now is. Renewing it at a restart, as the taint was, would make money: yesterday's winner may have today's wrong row. `an_earlier_win_lets_no_later_attempt_go_by_one_replica` guards that.

The win also covers what taking a word back, and dropping the word of a replica that has left, were built for: their mutants survived under version 10. Both rules stay while version 9 is served, and their scripts now run under both versions.

## Costs

- For the attempts under way, the winner is believed even if a second witness could be had. That matters only if the winner has a wrong row of its own at that moment, and those attempts are overdue.
- Two operators who keep different replicas across a partition can now make another range go by either. Before, it waited for ever.
- It needs cluster version 10. Until an upgrade is finalized, keeping one replica against two wrong ones stalls again, as it did before `is_one_left`. Finalizing should free it, if the kept node has not restarted meanwhile. That was not tried.
- A wrong replica that was away before its checks were in the dispute is not outvoted. The payee's range goes on, but the payer's halts once more when that replica returns, and the operator keeps the same replica again.

**A changed test.** `one_of_two_wrong_replicas_takes_back_only_its_own_word` demanded that the payee has 0 while a wrong replica is unheard. Where the kept replica is heard, it now demands the right balance of 6 at that point. Where it is not, it demands 0 as before.
