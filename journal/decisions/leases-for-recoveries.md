# Leases, so that given-up nodes fall silent

Status: current.

Nodes that `range recover` had given up [confirmed payments behind a partition](../bugs/bug-given-up-nodes-confirm-payments.md). Such a
node sees exactly what it would see if all the others were dead. So it must stop by its own clock, and some availability must go.

## Options

The first three were reasoned about, and not built.

| option | verdict |
|---|---|
| A replica stops unless it hears all its peer replicas or the system range. | Unsound. A recovery may give up all three, which go on hearing each other. It also needs a timer in each range. |
| A node goes on while it hears more than half of the members. | Unsound. Members that are added after the partition make a minority of what it takes for a majority. |
| A node goes on while its gossip peers echo. | Unsound. They may all be in the site that is given up. |
| A node goes on while it hears a majority of the system range. | Chosen. It is the one thing that no recovery can give up. |

Only the coordinator checks the lease, when it takes a request and when it answers. No other member uses a given-up replica, since
all have synced the loss. So ranges have no timer, no message is new, and it works before `finalize`.

The lease is 40 s, and is renewed every 5 s. The command waits 44 s between the last member's word that it knows of the loss and the
hearing. So the report's `unseen` times cover all that the given-up nodes can have confirmed, and a settled loss needs no note of the wait.
Minutes would spare more partitions, and would add as much to every recovery.

## What it costs

All of this holds only for a cluster with a backup, since no other can be recovered.

- A node that has not reached the system range's majority for 40 s, or since its start, refuses clients. If that majority is dead, the
  whole cluster stops, where ranges with a majority used to go on. The loss of a minority of the system range costs nothing.
- The first command takes 44 s longer, and the keys in doubt stay held for that time.
- Each node probes the system range's replicas every 5 s. With 600 nodes, each of those keeps 600 connections and echoes 120 probes a second.
- Each request and each answer compare two times.

## What it assumes

A given-up node's monotonic clock runs at no less than nine tenths of the command's, also while its machine is frozen. A machine whose
clock stands still with it answers for the rest of its lease. Nodes of release 0.10.0 have no lease.
