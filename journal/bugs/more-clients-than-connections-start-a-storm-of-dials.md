# More clients than connections started a storm of dials

Status: fixed.

**How it showed.** A thousand workers each had a client and paid once in four seconds, at nodes with room for about 600 connections. A node then closes the connection that has been idle longest, which
should cost its client one dial. Instead a payment cost about five, and latency stayed at seconds (`testing/reproductions/clients/more-clients-than-connections-start-a-storm-of-dials.py`).

**Cause.** Every client took the end of a connection for a failure of its node. It asked for the map, probed the node three times, and sent its next call elsewhere. Each of those dials evicted another client.

**Fix.** The end of a connection that owes nothing is no news, and the next call dials again. If the node is dead, that call finds out within a round trip, and fails over for free.
Python's gRPC learns that a connection has ended only by using it. So there the first failure after half a second without an answer is excused, and the call goes to the same node again.

| evictions for each payment, and p99 | before | after |
|---|--:|--:|
| Go | 5.9; 5,180 ms | 0.43; 43 ms |
| Python | 2.0; 19,780 ms | 0.38; 21 ms |
| Java, with a quarter of the workers | 2.7; 40 ms | 0.49; 33 ms |
| Rust, the same | not run; 15 and 11,976 ms with all workers | 0.46; 16 ms |

These are single runs on three cores of a busy host.

**Not taken.** Closing idle connections in the client after some seconds would make every occasional caller dial, also where there is room. It also leaves the storm, once there are enough clients.

**Cost.** A client that is idle no longer fetches the map when a node goes away. It does so at its next call.

**A wrong guess.** Java and Rust first seemed not to be cured. A control with room for all showed the same seconds, with no eviction: one process could not carry a thousand of their clients on those cores.
The story now gives them 250, and the nodes a quarter of the room.
