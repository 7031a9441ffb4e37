# A lasting stream for Python's tasks

Status: current.

**The problem.** The asyncio client did about 900 transfers and 1,100 lookups a second, though [it had batches](../measurements/kinds-of-requests.md). The guess was that Python itself was the limit. Counting the calls that went alone showed two other causes:

- **No lookup was batched.** Up to eight reads for each node go alone, on a thread each, so that a large answer can be seen arriving on a slow link. Those places came free as fast as the loop could fill them, since each such call took 2 ms of CPU.
- **A batch was one round of the loop, on a stream of its own.** The first two of each round went alone. With 32 callers that was 45% of the transfers, and the batches had three.

**Chosen.** Once two transactions are open at a node, the next opens a stream, which takes all that follow. Each message has what gathered meanwhile, so there are no rounds. The stream ends after a pause of 50 ms and takes no more after a second. So it has a deadline, an idle client has no thread, and new certificates and forks need no further rule. A lone caller opens none.

Lookups join it after sixteen small answers in a row from that node, and a resend of a late one goes alone. So an application that reads large values still gets one copy of each. One large value among many concurrent small ones may now come twice on a slow link.

- *Not tried:* a permanent stream for each node, as the other clients have. It takes three threads, which is 1,800 for 600 nodes, and no child of a fork could use gRPC.
- *Not tried:* taking a stream's headers as the sign that an answer is arriving. A node sends them at once, so a frozen one would hold lookups for half their deadline.

These are three runs of 3 s each, in turn, with three nodes and the client on three cores of a busy machine.

| callers | transfers a second, before | now | lookups a second, before | now |
|--:|---|---|---|---|
| 1 | 293, 267, 279 | 295, 265, 408 | 159, 131, 497 | 130, 251, 668 |
| 8 | 730, 521, 1,082 | 1,202, 1,046, 1,387 | 564, 427, 655 | 1,141, 1,602, 2,176 |
| 32 | 901, 809, 1,038 | 1,826, 2,006, 2,330 | 518, 518, 723 | 1,936, 3,802, 3,490 |
| 256 | 2,625, 2,167, 3,785 | 2,601, 3,148, 3,623 | 466, 548, 670 | 3,864, 4,475, 4,666 |

Transfers with 256 callers gain nothing, since they were batched already, and their p99 was 159 to 196 ms against 100 to 185. What is left is 240 to 350 µs of Python for each call, on this machine. The blocking client is unchanged.
