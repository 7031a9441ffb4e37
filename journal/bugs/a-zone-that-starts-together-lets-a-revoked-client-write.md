# A zone that started together let a revoked client write

Status: fixed.

An independent, model-run test of recent fixes found this in a build between `9552655c` and the next release, with
`a-zone-that-starts-together-lets-a-revoked-client-write.py`.

## How it showed

A client was revoked while one zone of three was stopped. When that zone's nodes were started together, with all their
peers in reach, the client committed a few puts through them.

## Cause

[The earlier fix](a-client-that-was-revoked-while-a-node-was-down-writes-as-it-starts.md) took the list of revoked
names for current after one peer's packet. That peer could have missed the revocation too. An admin's action waited
only until the node served, or for a second.

## Fix

Under TLS, a node that starts probes the system range's replicas, and takes no request and no change of the map until a
majority of them has echoed. An echo is read only under a map as new as its sender's. Until then the node is not ready
either. No message is new, so it works at every cluster version.

That alone would stop sound ranges while the system range has no majority. So after two seconds the node probes all
members, and the majority of any range will do. An admin's actions that change no map wait a second for the same proof,
and then go on, since repairs must work without any majority.

A first draft refused a change of the map after that second, as UNAVAILABLE. The command would then have called it
unknown, although peers that started a moment later could have made it. A change now waits five seconds more, and is
then refused for certain.

## What is left

A node can still miss a revocation if the system range is out of its reach for those two seconds, and the majority of
another range has missed it too. That cannot happen after the stop of one zone, if no range has its majority there. A
revoked admin can run a repair at a node that has heard no majority for a second, and a revoked caller can read a
starting node's status until it has heard.

## Cost

Under TLS, a node that starts while the system range has no majority serves two seconds later. One that has heard no
majority since its start is not ready, and answers UNAVAILABLE where it kept requests waiting. A repair at such a node
takes a second longer.

These are the times from a node's start to its first commit, with six nodes in three zones on a busy machine:

| case | before | after |
|---|---|---|
| all others run, median of 12 | 0.13 s | 0.24 s |
| one zone is dead | 1.3 s | 1.4 s |
| the system range has no majority, median of 3 | 0.13 s | 2.13 s |

Also tried on real processes under TLS: founding, a restore, a start on an empty disk, rolling upgrades from versions 7
and 8, and `node trust --rebooted` with one, two and four of six nodes up after all had lost their anchors. All worked.

## Test

`revoked_clients/zones.rs`. Its first test pauses the other zones, and so needs no race. The second shows that a node
still serves if it starts without the system range.
