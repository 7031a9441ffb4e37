# Any one replica could turn a healthy move back

Status: fixed.

**How it showed.** The node that was being drained could not reach its successor, or froze for 12 s. It then turned the move back "because n4 did not answer", although the newcomer was copying
from another replica at full speed. A range that took longer to copy than that never left the failing host. The reproductions are `one-broken-link-turns-every-move-back.py` and
`a-paused-replica-turns-a-healthy-move-back.py`, in `testing/reproductions/moves/`.

**The causes.** Any holder could propose `TurnBack`, and it was written unchecked. And a node whose connection broke counted the peer as absent since it was last heard, its own pause included.

**The fix.** A replica that has not heard the newcomer for 10 s only tells the range's other replicas, again and again. The move is turned back when a majority have lately said so (`replica/change.rs`).
A newcomer that says for as long that it is [stranded](stranded-ranges.md) counts as silent too.
A node's own pause no longer counts towards a peer's absence (`context/liveness.rs`), and a replica that has been stranded itself gives the newcomer its 10 s afresh.

**The tests** are the first six scripts in `schedules/half_connected.rs`, with the mutants `bug-lone-complaint`, `bug-own-pause`, `bug-unheard-complaint`, `bug-paused-judge`, `bug-stranded-judge` and `bug-stranded-newcomer`. The sixth plays this together with
[the planner that cannot reach the taker](half-connected-planner.md), which would otherwise turn back the very move that another planner began for it.

**Fixes that failed.** Timing a stranded newcomer by the clock alone turned a healthy move back whenever two replicas had paused for 10 s, since that strands the newcomer too.
Counting only the replicas that did not hear the newcomer left a repair stuck for ever, when one replica was dead and the newcomer reached only one of the other two.
Before that, the writer of the map counted the complaints, together with the replicas that it could not hear itself. Two replicas that had paused still turned the move back. Replicas that reach different writers
might never have been counted together, and a writer's own broken links counted against the newcomer.

**What it cost.** There is a new message between replicas, `NewcomerSilent`, so the peers' wire version was raised. A range that has lost its majority no longer turns back a move to a dead newcomer, but
could not have begun another either. `tessera range cancel` still does.
