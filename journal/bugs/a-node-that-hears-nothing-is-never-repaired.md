# A node that heard nothing was never repaired

Status: fixed.

An independent, model-run test of progress found this at `9552655c`, with `a-node-that-hears-nothing-is-never-repaired.py`.

## How it showed

A firewall shut one node's port for peers, while its own connections outwards still worked. It voted in nothing and missed
every write, but the autopilot never replaced its replicas, and its peers reported it as heard a moment ago.

## Cause

Transactions already took a peer that talks without answering for down. Three other places went by any packet from it, and
such a node sends a probe four times a second:

- The system range dropped a suspicion at the first packet.
- A node's report gave the time since the last packet as the length of a silence. `status` and the metrics ignore short ones.
- A node that the map calls quiet says that it is up, and was believed. One that hears no later map says so for ever, and
  each time the wait for its repair began anew.

## Fix

A peer is alive only if it answers. A replica of the system range probes any node whose health is said to differ from the
map's, in either direction, and goes by the echo. The reported silence includes the wait for an echo, also where the
firewall refuses connections instead of dropping packets.

## Cost

A node that returns is flagged as up one round trip later, which can put that off by a gossip period. No format changes.

## Tests

The last three scripts of `schedules/silence.rs` each failed before the fix. The reproduction passes on real processes.
