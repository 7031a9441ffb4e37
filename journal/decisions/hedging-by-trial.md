# The client adds little load to a node that answers

Status: current.

**Problem.** The client hedged every call that was 30 ms late, out of savings of 1,000, and shunned a node after some 22 late answers in a row. A hot key's late answers come together, so while the hottest range moved it shunned
two healthy nodes. Its probe was a read, which waits in line and costs letters, so a node that was merely busy could also seem silent. Python was worse: a lone caller took every late answer for silence.

| option | result |
|---|---|
| hedge only after a second | A node that answers probes but cannot commit would cost each call a second. The client's test of that allows 50 ms, so this was not built. |
| make the client slower to shun | Tried earlier: a moving p99 of 181, 126 and 74 ms, against 32, 53 and 147. |
| **hedge after a second, or sooner by trial** | One late call of a node is hedged, then one after 30, 60, 120 ms and so on. A hedge that takes under half as long earns 64 more. Only being outrun so counts against a node. |
| probe with an empty transaction | The contract refuses one as invalid, and a node that is cut off would answer it. |
| **mark the read as a probe** | A node that has read a peer's letter in the last 5 ms answers as if it were empty. Any other runs it, as older builds do. So a frozen or cut-off node is found as soon as before. A shunned node must still pass real reads. |

With a clock turned by hand, 2,000 calls that were 200 ms late on every node drew 12 hedges, and no node was shunned. A node that sat on 200 calls while it answered others lost them all within 50 ms.

## On real processes

Three nodes and the load shared four cores of a host with a load average over 100, at 8,000 transfers a second for 9 s. The builds took turns, and the new one also has [deadlines](deadlines.md). No transfer was given up, and every audit was clean.
Each cell has the p99 and the longest stall of each run, in ms.

| fault | before | after |
|---|---|---|
| `freeze` | 150, 145 | 18, 47 |
| `cut-off` | 24, 86; 222, 247; 1,139, 391 | 281, 154; 113, 96; 21, 39 |
| `stalled-disk` | 25, 40; 114, 122; 29, 65; 35, 73 | 61, 65; 249, 119; 171, 96; 12, 32 |

**The noise is larger than any difference, and `stalled-disk` was worse in three pairs of four.** A reason would be that the client now stays with such a node, which goes on answering from its peers' parts for a second.
The one run whose timeline I read showed no sign of that: its medians stayed at 2 to 3 ms throughout. A quiet machine has to settle it.

By itself, against old nodes, the new client showed no gain through three pauses of 50 ms: 1,091, 2,208 and 49,366 refusals, against 41,570, 0 and 0. It must still fail over after 30 ms of silence, so a pause moves as much load as before.
