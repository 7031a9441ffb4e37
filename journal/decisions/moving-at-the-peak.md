# A wide range moves at the peak

Status: current.

## The problem

With twelve ranges on six nodes and a move begun every second, `peak` gave up about 30% of its transfers, and the closed loop committed
66,000 a second against about 200,000 at rest. Each move takes longer than a second, so soon all twelve ranges were moving. Wide ranges were about to become the default.

## Finding the causes

We scaled it down to six nodes with three lanes each on eight cores, with four ranges and eight million accounts, at 30,000 transfers a second. Other work shared
the host, so trust the counts and shares more than the times. These are single runs of `d20d2209`.

| | at rest | all ranges moving |
|---|--:|--:|
| messages that lanes took, and left | 1,047,219 and 2,056 | 11,768 and 1,157,134 |
| cores in `core`, and in `lane` threads | 1.50 and 0.46 | 2.01 and 0.07 |
| writes seconded by a forecast | 4,200 | 0 |
| attempts that were delegated | 99% | 90% |
| riders in a bundle | 9 | 21 |
| blocks spilled | 0 | 943 |
| cores in `store-copy` and `store-stage` | 0 | 0.49 and 0.56 |
| p99, ms | 81 | 1,729 |

1. **Lanes took nothing.** A transfer costs the protocol about 94 µs, and six threads then carry 64,000 a second. That is the closed loop's 66,000.
2. **Forecasts needed a steady replica,** and one that moves never is.
3. **The voters treated the learner as a straggler.** For the whole copy they remembered each attempt for two seconds, and then wrote it to three backlogs that nobody would read.
   The learner queued every share, only to drop it.
4. **The end of a copy repeated all that the source remembered,** although the tail had carried those writes.
5. **Each row is read or written seven times.** Of 2,966 samples in the store's threads, reading the chunks took 415, proving them 537, staging and reading back 913, and seeding the
   new seals 1,101.

**Wrong guesses.** We expected bundles and delegates to be lost, and they never were. We also expected one dear function, as in earlier profiles. But nothing that belongs to a move took
over 5% of the protocol's threads. The work was hardly larger than at rest, and only in the wrong place.

## What changed

### A lane takes any replica

`is_calm` asked about a replica's state. Now the kind of work decides. A lane takes the attempts' messages, the pieces of copies and the timers of every replica, and executes and forgets for it.
Only *errands* wait for the join, which are the steps that draw on the node's quotas. A request for a body or a block waits too, but later messages may pass it.

- **Running all of a replica's work in its lane** would have needed no errands. But permits are counted across lanes, so the order of lanes would have shown in the packets, and an install changes parts of the journal that no branch has.
- **Keeping a moving replica steady** would have saved its errands, which are a few microseconds in a turn. Every step of a copy would then have waited for a tick.

Alone, with four million accounts at 20,000 a second, one run each:

| | before | after |
|---|--:|--:|
| messages that lanes left | 98% | 2% |
| cores in `core` threads | 1.58 | 1.22 |
| p99, ms | 1,245 | 243 |

One earlier run of the new build gave up a third of its transfers, while the host was short of memory and the allocator's thread took three times its usual share. We did not trace it further.

A range that is being copied also gives forecasts now. Its joint steps do not, since they last under a second.

### A learner stands aside

After half a second the source tells its learner to stand aside. The learner's packets say so. Coordinators then send it no shares, and voters neither wait nor spill for it. When the pass has ended, the learner finishes and warms its tables, and
comes back. The source makes the end 100 ms after that. Finishing a table reads up to 256 MiB back, and all attempts of that time used to pile up for the learner to execute or replay.

In two moves of the hottest of two ranges at 12,000 a second, no block was spilled or replayed, where seven moves had spilled 350 and replayed 10.

- **Letting the learner decide** has a race. The end may already be queued on a narrow link, and the voters would forget past it without a spill.
- **Ignoring any learner without floors** needs no new form. But it spares no shares, and only the source knows when the copy ends, so every learner would have had to replay.

### A tail carries effects

The story `bookmarks-choke-the-copy-of-a-busy-range-beside-a-dead-node.py` showed its bug again, and bookmarks were not the cause. With one replica dead the range forgets nothing, and the story's small nodes refuse
votes at 64 MiB of records. The pass ended just as those were full. The end then took eight more seconds, to send some 30,000 remembered effects over the narrow link a second time.

Now the receiver keeps the effects of the tail until the source has forgotten them, and the end has only the others. Each piece says what the source had forgotten when it was cut.
Its reports would not do, since they overtake the pieces.

| | copy, s | seconds without a commit |
|---|--:|--:|
| before | 39, 40 | 5, 7 |
| after, with the other changes here | 29 | 0 |
| the same on two cores, beside a build | 44 | 8 |

**So the story still shows its bug on a slow machine.** The records reached 51 MB in the good run. A slower pass fills them before it ends, which is the README's issue of a long copy
beside a dead replica. Its cure is to keep such records on disk.

### Less reading

- With no current fellow, the end of a copy waits for a proof of the values that the source alone has read. Those are noted in 64 spans, so the proof also went through all ledger rows between them. It now leaves out long keys, unless one was noted.
  Balances with long keys still mean a pass.
- Seeding a seal read the rows, and then read them forwards and backwards to check their order. The first reading now serves as the second. By the profile that is a tenth of a copy's work in the store, and it was not timed alone.
- **Not done.** A chunk is smaller than a large store's stretches, so reading and proving cannot share a pass. Seals cannot be made while staging without looking up what each write of the tail replaces.

### Forking by riders

A turn forked for 48 messages outside its fullest lane, whether they moved one rider or 64. A message now counts once for each rider that its replica's attempts have lately had. Looking up each attempt
would have been exact, but costs a miss for each message on the thread that is to be relieved. This was not timed alone.

## The result

Six nodes shared 32 cores, with twelve ranges and 40 million accounts, at 150,000 transfers a second for 10 s. The rows of a run shared a cluster, in this order, and the builds took turns.
Every audit was clean. In the first pair the cores waited 76 and 165 s for their host, and in the second 11 and 12.

| | `d20d2209` | `bf47d057` |
|---|---|---|
| at rest: p50, ms | | 27, 19 |
| p99 | | 79, 94 |
| the hottest range is always moving: p50 | | 56, 22 |
| p99 of its keys | | 115, 61 |
| given up | | 0, 0 |
| a move begins every second, until all ranges move: committed | 80,846/s, 97,041/s | 136,395/s, 149,138/s |
| given up | 621,095, 438,429 | 39,249, 0 |
| p99 | endless, endless | endless, 183 |

With one range moving the target holds, at 1.45 and 0.65 times the p99 at rest. But that is a poor baseline, taken just after the accounts were opened. **With all ranges moving it is missed.**
No move ended within its ten seconds, so these rows show the copy and not the joint steps. The newer build also has cheaper riders and the processor's budget.

One `capped-drain` of 1.2 GB took 10.8 s, with a p99 of 6.0 ms against 9.1 at rest.

**The closed loops, the third pair and a copy of 20 GB were not measured.** We had allowed too little time for the audits. The runs were cut off before their last rows, and the folders that they left filled the disk.
The largest copy under 5,000 transfers a second had 1 GB, on a busy machine. It took 16 s and gave nothing up, and its worst 100 ms had a p99 of 143 ms against 161 before it.

## A link that cannot carry the writes twice

In `a_repair_ends_although_its_link_cannot_carry_the_writes_twice` the copy now ends, and so does the move. But the learner then gets no share for three seconds, probably behind the pages that are compared to end its
mark. It takes its vote while it lags, misses a generation, and needs another copy. A drain of a live node over that link still did not end, which we did not trace. So the issue stays open.
