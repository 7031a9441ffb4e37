# Two logs for each slice

Status: current. The rule is C8 in [the protocol](../../docs/internals/moves.md#cuts).

## The problem

One replica cut each slice, and nothing compared it with another's. So the archive [declined a payment that had committed](../bugs/the-archive-declines-a-committed-payment.md),
a forged balance reached it with false sums, and a slice that [lacked four commits](../bugs/a-slice-lacked-its-last-commits.md) was noticed only because others had
shipped the same times by chance. The last had no known cause then, so the cure had to work whatever makes a log false.

## Options

| option | verdict |
|---|---|
| Prove the rows behind uncompared verdicts before a mark. | It needs no new form, and cures the declined payment. It misses a forged seal, and any fault of the log itself. **Built, for version 10.** |
| Compare running hashes of the writes as they are applied. | It checks what goes into the log, and the unexplained slice may have gone wrong in the log or the slicer. Not built. |
| Two replicas ship everything, and readers compare. | It doubles the bucket's bytes and requests, and a disagreement is found after the feed has passed it. Not built. |
| The second replica puts its digest into the archive. | A node that cannot reach the bucket could then bear nothing out, and every reader would change. Not built. |
| Every holder cuts every tick and sends its digests. | That is three cuts for one, and the slices of a backlog do not end at the same times on all nodes. Not built. |
| Compare first, note what is confirmed, and cut it again to ship. | It is simpler, but the bytes that are shipped are not those that were compared. Not built. |
| **Cut, hold the slices in memory, and ask one other holder for its count and hash.** | **Built, for version 11.** |

The answer names the parts that the other log has whole, each with its own digest, so logs with different holes still confirm each other. What one
holder does not bear out is put to all. What none does is postponed, and later times and other ranges go on.

## The last copy

Sometimes one log alone has some times, as after a copy beside a dead node. No rule can then get a second opinion.

| option | verdict |
|---|---|
| Set it aside as doubted. | One copy and one dead node would stop every feed until an operator acts, who knows no more than the node does. It breaks promise 13. |
| Wait 30 s for a holder that is down. | Two existing schedules failed, which ask that the archive go on beside a dead node. With 5 s one still did. |
| **Ship it once a majority has answered and the others lack it, or have been down for a tick and two fences.** | Built. The node logs a warning and writes new bases, which are compared, so `verify` checks the slice against them. |

A node that is cut off therefore ships nothing, and nor do two logs that differ. **A last copy can still be false,** if its row's seal was forged or the log itself is at fault.
Only current holders are asked. So if all replicas of a range move while the archive is away, each leaver takes its log for the last.

## Wrong guesses

- I required a majority for every last copy. `range recover` waits until the survivor has shipped, and so waited for ever. A lost range now needs none.
- A restarted node asks about times that the others have dropped as archived, and they may have restarted too. So it looks in the archive before it ships a last copy.
- My first fault, which keeps writes from a log, missed one kind of edit, and two new tests passed without any false log. A third, which expects the times to be held back, showed that.
- The two stories of the declined payment passed without their fixes. One lacked a backlog that outlasts restarts. The other showed a fault of mine: a holder that told an asker what is archived was taken
  to be shipping, and was left the range for up to a minute.

## Cost

Each slice is cut twice and hashed on two nodes, and waits for one round trip and the second cut. That CPU time was not measured at the peak.
Three nodes on four shared cores carried 5,000 transfers a second for 20 s. Their shipping threads took 0.60, 0.58 and 0.65 CPU seconds at version 10, and 1.26, 1.18 and 1.15 at version 11.
The difference is 1.5% of the nodes' CPU time. All threads together took 37 to 39 s and 42 to 43 s, but the machine was crowded, and the versions differ in more than this rule.
The rule also [keeps a survivor's backlog out of the archive](../bugs/bug-a-survivor-never-ships-its-backlog.md) if the system range is lost.

With the rule, 250 ordinary seeds with an archive and 200 harsh ones with wrong rows passed. They shipped 41,722 slices after a wrong row was planted, which no storm had judged before.
Those are compared with the writes of the machines that have no wrong row. For an add, that checks only that it is there.
