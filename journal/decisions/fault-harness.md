# The fault harness

Status: current.

**Problem.** The simulator runs the protocol and the journal, but not RocksDB, the sockets, the threads or
gRPC, and it charges nothing for CPU. Real processes had to be broken in the same ways, without hooks in the
server and without root, for an hour at a time.

**Network.** Namespaces and nftables need privileges. A proxy for each link needs the server to dial a
different address for each pair, and the map holds one address for each node. So each node advertises one
proxy, and the shim binds its outgoing sockets to a loopback address of its own, which tells the proxy who is
calling. Real one-way loss of packets breaks TCP in both directions; the proxy instead cuts the connections
that one side dials, which is the harder case: A hears B, and B never hears A.

**Disks and clocks.** A preloaded library of a hundred lines, steered through a mapped file. FUSE would see
more, but needs a mount and changes how direct I/O behaves. A failing sync also throws away the journal's
writes before it, so a node that ignored the error would really lose data. Only `clock_gettime` is shifted,
which is what Tessera reads. No library can cut the power, so that test needs machines (`docs/promises.md`).

**Progress without a stopwatch.** "Answers within N seconds" is empty if faults last less than N, and fails
on a busy machine if they last more. Instead the faults stay until the cluster has passed a trial under them.
The 90 s of patience only end a wait that would never end.
Two scenarios did keep a stopwatch: 70 of 75 moves started in 15 s, and 5 s for a woken node to get the map. The first failed
on an overloaded machine, with 69 started, no error and a clean audit. Both figures are now asserted in the simulator, and the
scenarios count moves and reports. [A later review](../measurements/replaced-limits.md) found that less strict, and mended what it could.

**Rounds.** The checker needs a whole history, and an hour's does not fit in memory. Each round has its own,
and what it leaves is compared again a round later, so that a loss after the check is still seen.

**What it found at once.** With its first settings, 1,000 requests a second on 24 groups of keys, the cluster
stopped for good in the second episode of every run: in 90 s a node applied about 1,000 attempts and refused
up to 734,000 votes, and the system range starved too. The settings stayed, and the protocol changed (`bugs.md`).

**Can it fail?** A build whose reads of one key ask nobody (R7) was caught in the first round, as a `stale-read`.
It is the only broken rule that has been tried on real processes.

**Wrong guesses.** That stall was first blamed on a lack of admission control, which existed, and then on lost
parts alone: asking for them sooner did not cure it on a machine short of CPU. The lost parts were a bug all
the same, and showed by themselves in the first power cuts, on idle machines.

**What the unsynced nodes taught.** They were expected to fail by a lost write in the history. They never got
that far: the nodes saw that each other's disks had gone back in time, most set theirs aside, and no range had
a majority left. The test therefore fails on silence as well as on wrong answers.
