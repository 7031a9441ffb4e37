# Three times the capacity, on real processes

Status: a record of the builds that it names.

**The aim.** Under three times its capacity for 20 s, a cluster answers 80% of its best rate in time, and new requests wait as usual 2 s afterwards.

**The method.** The best rate is that of a closed loop of 3 s on the fresh cluster, with 512 clients for each of the nodes' cores. The store has not begun to compact then, so it flatters.
The load was 70% of that for 20 s, three times it for 20 s, and 70% again. A second client sent 100 transfers a second, to time new requests apart from the backlog.
*Account* is a merchant on six nodes, *range* is three nodes with one range, and *cluster* three nodes with sixty. *Plain* is a Go program that makes one unary call for each transfer, to any node, and never resends.

Four rows ran side by side on 32 cores. The nodes of each shared four cores, or two for plain calls. **The host kept back up to 3.6 cores**, and most where a figure has a star.
These are single runs, with the first two changes below. Every audit that ended was clean.

| answered in time | quiet adds | exact adds | plain |
|---|--:|--:|--:|
| account, 150 ms | 91%; **69%** | **77%; 65%** | 135% |
| range, 150 ms | **4%**† | **57%**† | no result‡ |
| cluster, 150 ms | 82%; **67%**\* | 87%; **71%**\* | **42%\*; 46%** |
| account, 10 s | 86%\* | 107%\* | 114%\* |
| range, 10 s | 92%\* | 80% | no result‡ |
| cluster, 10 s | **78%** | **78%** | 101% |

† The generator itself sent 150 ms late. With the nodes on one core of a crowded host, where it kept up, these were 120% and 80%.

‡ The program had not learnt all unknown outcomes when its time ran out. On the crowded host, a surge of 6 s with 150 ms had **430 answers a second, where 5,500 were carried before it**.

With 150 ms, the median wait 2 s after a surge was within 20 ms of that before it, or shorter. With 10 s it mostly was not.

| median wait in ms before, and 2 s after | quiet adds | exact adds | plain |
|---|--:|--:|--:|
| account | 50, **110** | 57, 56 | 49, **7,136** |
| range | 31, 44 | 8, **79** | |
| cluster | 21, **84** | 15, **178** | 271, **none answered** |

In three of the Rust client's six rows, over 1% of the second client's calls still failed then.

## Three changes

All these figures are from the crowded host, with single runs unless two are given.

1. **Plain calls' answers are written together.** The connection was polled after each call that ended, and wrote each time. At 14,000 calls a second to three nodes on one core, the gRPC threads took 42 and 40% of it before, and 31 and 29% after.
   Answers in time went from 1,220 and 1,620 a second to 2,220 and 2,220. The second build had other changes too.
2. **The Rust client does not resend a refused call that would be answered too late**, by twice its median wait. Such a call came back as the newest in a line that serves its newest first.
   Resends fell from 8,121 in a surge of 5 s to 778 in one of 4 s, and calls that ended unknown from 4,294 to 2,172. A gain in the rate could not be told from the noise.
3. **A connection may have 8,192 open calls, and not 4,096.** One connection could never fill a node's line, so nothing was refused, and the flood queued in the client, oldest first.
   After a surge of 8 s, new calls waited 7,770 ms two seconds later, and 34,502 had ended unknown. Now they waited 356 ms, and 21 ms a second after that, and none ended unknown.
   After surges of 20 s on a host that was busier still, they waited **2.1 s on the cluster and 5.2 s on the account**, and 0.7 and 0.15 s six seconds later.

## What is missed, and why

- **A refusal is not free.** A request is decoded, validated and hashed before it stands in line, at about 8 µs on a stream and 25 as a plain call. Where all threads share the cores, two refusals for each answer take a sixth of them or more.
  Decoding only what begins was not tried.
- **A deadline counts from when the node reads the call.** If plain calls come faster than the gRPC thread reads them, they wait unseen in the socket. In one such run nearly every answer took the node under 100 ms, and most were late for their callers.
  We did not separate that from the generator's own lateness. It ended within a second of the surge. Streams cost a third as much.
- **A backlog with long timeouts is served at the window's target of 250 ms**, so new requests wait longer until it is gone. We considered beginning old requests only while the window is nearly empty.
  On a slow network or a busy coordinator they would then never begin, so it was not built.

## The other trials

**Three pauses of 50 ms at 90% of the best rate** should refuse nothing. On the 32 cores, while the host kept back most, three runs refused 85,847, 29,395 and 8,183, and the first gave up 22,315.
On the crowded host four runs refused 0, 7,056, 0 and 0, and three controls without pauses refused 12,427, 0 and 0. So 90% of a short closed loop is at times more than the cluster carries, and **the aim is neither shown nor refuted**.

**The README's first benchmark on two cores** had no error and no refusal in three runs of three, with a p99 of 403 to 967 ms on the crowded host.

**A hot account in doubt for ten minutes** now has a control, which lost the same two nodes with nothing in doubt. Both ran at once on the same four cores, each with six nodes, 600 Zipf transfers with quiet adds, and 150 reads and statements a second.
No transfer was given up. After the nodes' return every balance but the hot one was checked, and was right.

| each fifth of the time | in doubt | control |
|---|---|---|
| transfers' p99, ms | 84; 99; 92; 103; 83 | 83; 93; 95; 101; 79 |
| records on the fullest node | 353; 338; 266; 334; 344 | 263; 324; 249; 246; 255 |
| its memory, MiB | 475; 707; 859; 965; 1,161 | 471; 731; 833; 996; 1,190 |

So the doubt costs neither time nor memory. Memory was **not flat in either**, presumably since the store's buffers were still filling. [Exact adds](../bugs/hot-account-in-doubt.md) were not run, and still spread the wait.

## Again, on a quiet host

These are single runs of `12c09cd2`, which has all three changes. The nodes of *range* now had two cores, and the generator six. Every audit that ended was clean.

| | best rate | answered in time | p50 and p99 before | 2 s after | 8 s after |
|---|--:|--:|--:|--:|--:|
| range, quiet adds, 150 ms | 45,064 | **55%** | 11, 27 | 11, 23 | 9, 17 |
| cluster, plain, 10 s | 14,689 | **79%** | 22, 47 | **over half unanswered** | 10, 22 |

The generator sent on time in the first row, so **its lateness was not the whole cause** of that miss. The same row with exact adds printed nothing within its 130 s, and we do not know why.

Two runs with pauses refused 19,885 and 0, at a p99 of 1,475 and 186 ms. Their controls refused 32,174 and 4,858, at 999 and 795 ms. So that aim is still neither shown nor refuted.
