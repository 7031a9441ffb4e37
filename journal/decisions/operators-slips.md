# Operators' slips

Status: current.

**The problem.** Outside checks, made with ordinary commands on real processes, found that an operator's act could be
lost or reach the wrong cluster. The simulator had seen none of it: it has one cluster, one operator who always sees the
newest map, no certificates, and zones that never change. The options below were weighed on paper unless a figure is given.

## A change carries only what was set
A change of settings held all of them, filled in from the asked node's map, so two changes undid each other.
- *Refuse a change whose map is out of date:* every gauge and every step of a move is an epoch, so in a busy cluster it would
  need a version of its own and a loop in every caller.
- *Carry only what was set* (chosen), and fill in the rest when the epoch is drafted.

The other changes were read for the same fault, and have none. Each names one member or range and edits it as the draft
has it. `Gauge` replaces a whole value, but it is one reading, and is sent again for as long as the map differs.

## A node's zone is what it was started with
- *Refuse to start with another zone,* as with another name: the only cure would be to drain and remove the node.
- *A command that sets the zone:* the map and the config file could then disagree for ever, and the next lost disk would bring the typo back.
- *The node tells the map* (chosen), for as long as the two differ, as it does its other findings. The HTTP address stuck in the same way, and goes with it.

The ranges then need moves, and `plan` makes those only for a cause that the map shows.
- *Leave it to `balance`,* which already spreads ranges: it may be paused, and never moves the system range.
- *Make the node `Joining` again:* it would also take a new zone's share. While a zone is renamed node by node, that puts two replicas in the one real zone.
- *A mark in the map's header* (chosen), which stays until no range is crowded. It is not on the member, since going from two zones to
  three crowds ranges that the member does not hold. Renaming one of three zones node by node moves no data range, which a test checks.

## Whom an empty node answers
An empty node applied to whoever wrote to its address. That is how a node finds its way back if it has no seeds, or they are gone.
- *Apply only to seeds:* a founder started without `--join` could never return, nor a node whose seeds were all removed.
- *Follow a letter only if it is for a member of the same name:* every letter would carry a name, and two clusters that both call their nodes `n1` to `n5` would still mix.
- *Send the seeds along, and let the cluster decide* (chosen). It answers only if it has a member of that name at that address, and one of the seeds is or was its node.
  For that the map keeps each removed node's address beside its name.

What is left: a node with no seeds at all, and with a dead member's name and address, cannot be told from that member.

## A removed node's name
Without TLS the name could be used again, and with TLS it was void for good.
- *Refuse the name without TLS too:* one rule, but whoever numbers nodes in sequence could never shrink a cluster and grow it again.
- *Forget the removal:* the removed node's certificate, if it had one, would be accepted again and nobody would know.
- *Remember that the name was reused* (chosen). Under TLS a removed name cannot apply, so only a join without TLS revives it. With TLS on, `status` and the node's log say so.

## The benchmark and real balances
`tessera bench` wrote its opening balances over whatever was there, on any cluster.

Whether `dev` made a cluster is a setting in the map that never changes, and clients see it in the routing. A key written by `dev` would
have shown in every scan of a new cluster, and loopback addresses say nothing behind a tunnel.

Each account is now opened under a guard that it is absent. A run that was interrupted must then tell its own accounts from others.
- *By their value:* some accounts open empty, and so do real ones.
- *By a note, written in the same transaction as each batch* (chosen).

The guards halve a batch, and the note takes it across ranges. Opening four million accounts in 60 ranges on five nodes took 6.9 and 2.2 s before,
and 5.6 and 6.3 s after, in alternate runs. The machine was very busy (a load of 44 to 49 on 32 cores), so this says only that it costs seconds.
