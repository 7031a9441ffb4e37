# Streams of notices in place of dependency lists

Status: current.

**Problem.** Before a replica executes T it must know every conflicting attempt that might come first.
Accord lists them in each vote. Undecided attempts cannot be left out, so on a hot key the list is as long
as the traffic in flight. Our hottest account takes 25,000 transfers a second. At 5 ms in flight that is
125 ids in each of three votes and three commits; after a stall of 100 ms it is 2,500, or some 20 million
ids to handle before the stall has cleared, which makes the next stall. This is arithmetic: we did not
build the lists.

**Options.**

1. *Lists, with one id for each coordinator*, each attempt naming its coordinator's previous one. Short, but
   a coordinator that dies leaves a broken chain, which needs a recovery protocol of its own.
2. *One order for each range*, so that a single timestamp is the whole certificate. Then one attempt that is
   stuck on a dead range stops every key of the living ones.
3. *Streams* (chosen). Each voter tells the other holders of everything it witnesses, in order. The list for T
   is whatever came earlier in a quorum's streams. A notice has a fixed size, and execution becomes a sorted
   queue for each cell.

It also removed things that we had not aimed at. Consensus no longer carries dependencies, so Accept needs no
body. Collecting a certificate again is just a replica hearing the decision. A fence is one more notice, so
[forgetting](floors.md) needs no requests. A read of one key needs only an echo that comes behind the notices,
and all the reads of a turn share it.

The price is that links must keep order, and that a lost letter costs a summary of the range's records.

**Measured** with `cargo bench -p tessera-protocol --bench transfers -- 100000 50`, first version: 87 µs a
transfer with uniform accounts, and 124 µs with 75,000 a second on one account, most of the difference being
the transfers that now cross ranges.

**What went wrong.** The summary listed records in the order of their ids. But the whole argument is about the
order in which they were *witnessed*: T's id can be lower than X's and its final timestamp higher. T was then
certified before X's vote had been heard. The simulator found it in its first 500 seeds. A summary now gives
all votes first.
