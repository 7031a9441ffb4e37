# What a caller can cost

Status: current.

**The problem.** An outside check took a node to 3.4 GB with unfinished HTTP headers, to 3.9 GB with unfinished gRPC
messages, and to 2.6 GB with one unread stream, and locked clients out with silent connections. Every bound that we had
was for one call or one connection, and an attacker can open more of those.

## Options

Only the last was built, so the others have reasons and no figures.

1. **A limit and a timeout for each attack.** The product of the limits is what counts, and limits small enough for that
   hurt one busy honest client. A timeout is beaten by sending a byte now and then.
2. **One budget, reserved before reading, for which callers wait.** Whoever has a reservation can keep it for ever, so
   waiting needs timeouts again. And HTTP/2 lets a client send a whole window without asking.
3. **A share that shrinks as the budget fills**, as switches share their buffers. That relies on queues that drain. Callers
   who never read each take half of what is left, and a few dozen of them leave nothing.
4. **Charge everything, and evict whoever holds most** (`crates/access/src/budget.rs`). Nobody waits, so there is no timer.
   The same rule bounds open files, since a connection has a price in bytes, and serves all three ports.

Eviction alone would cut off an honest client that asks for a thousand large scans and reads them. So answers are also
*paced* (`crates/server/src/pacer.rs`). Waiting is safe there, because a place in the node's room is given up when the answer
is made, and not when it is read. Reserving the largest possible answer would have allowed 64 gets at once on a node, so a
place is as large as the connection's recent answers, with a floor that bounds a wrong guess. Payments have small answers
by their form, and pass the pacer by.

**gRPC now stands on `h2` directly.** Under tonic and hyper, bytes that a call has not asked for lie uncounted in the
transport, and a stream keeps buffers the size of its largest message for as long as it lives. We found that by reading
them, and *idle streams* below confirms it. `Admin` and reflection still run as generated services behind the same framing.
The server no longer acts on a `grpc-timeout` header; a client that gives up resets its call.

**Time on the thread is shared in turns.** A connection that has read 64 KiB, or has a large answer to encode, queues behind its
caller's others, and each caller gets one such turn in a round of the event loop. Handshakes and HTTP have a thread of their own.

## Figures

Three nodes with their data in memory, and 5,000 transfers a second for 10 s, with the attack on one node from the first second:

```sh
tessera dev --nodes 3 &
cargo run --release -p tessera --example attack                   # writes the large values
tessera bench transfer --rate 5000 --skew uniform --accounts 10000 &
cargo run --release -p tessera --example attack unread-stream
```

**The machine was overloaded by other work**, with a load of 35 to 200 on 32 cores, so the usual p99 was 10 ms and more and could
vary tenfold by itself. The cluster ran at a raised priority. The memory figures are sound; the times, from one run each, only show that nothing is far off.

| attack | growth before, MiB | growth now, plain and TLS | p99 in ms, usual → attacked, plain | the same with TLS |
|---|--:|--:|--:|--:|
| 6,000 unfinished headers | 1,697 | 113, 206 | 14 → 13 | 17 → 16 |
| 6,000 silent connections, gRPC | 160, and 6,040 files | 163, 200 | 10 → 14 | 14 → 14 |
| the same, HTTP | | 114, 189 | 25 → 17 | 17 → 19 |
| the same, peers | | 34, 184 | 12 → 24 | **21 → 64** |
| 12 unfinished frames of 200 MiB, peers | 2,921 | 298 | **15 → 266** | needs a node's certificate |
| 900 unfinished messages | 4,071 | 505, 524 | 37 → 31 | 252 → 40 |
| 400 idle streams, after one batch of 4 MiB | 1,754 | 449, 424 | 17 → 23 | 40 → 28 |
| 20 batches of empty requests | 172 | 113, 123 | 25 → 15 | 17 → 18 |
| one unread stream of 1,000 scans | 2,516 | 43, 45 | 14 → 31, and again 27 → 26 | 14 → 17 |
| the same as 1,000 calls | 4,109 | 55, 46 | 18 → 16 | 67 → 18 |
| the same stream on 200 connections | not dared | 477, 507 | 14 → 14 | 18 → 13 |
| small reads, then unread scans, on 8 streams | | 337, 258 | 23 → 12 | 16 → 17 |

"Before" is without TLS and without the transfers. In a closed loop the thread for clients took 11.7 to 13.6 µs for a transfer before, and 12.2 to 13.3 now. A single
get passes the pacer, and went from 2.4–2.9 µs to 3.4–3.8.

The times were taken again at `cdc8a5c`, without TLS and with most of the machine idle, in pairs of runs of 4 s without and with each attack.
All attacks were made on one node in turn, which grew by 824 MiB at the most, from before the first. The usual p99 still reached 91 ms once.

| attack | usual p99, ms | attacked |
|---|---|---|
| unfinished headers | 14, 11 | 9, 9 |
| silent connections: gRPC; HTTP; peers | 11, 14; 13, 14; 12, 11 | 15, 11; 12, 12; 11, 10 |
| unfinished frames | 14, 12 | 23, 13 |
| unfinished messages | 15, 17 | 20, 21 |
| idle streams | 15, 16 | 14, 21 |
| empty requests | 9, 7 | 6, 13 |
| one unread stream | 14, 15 | 11, 16 |
| the same as calls | 31, 65, 7, 5, 7, 8 | **89**, 17, 4, **11**, 7, 14 |
| the same on 200 connections | 12, 7, 6, 11, 10, 9 | **45**, 9, **13**, 14, 16, 14 |
| small reads, then unread scans | 8, 91 | 6, 8 |
| messages for calls that are over | 12, 37 | 12, 21 |

Four pairs of 34 were beyond twice the usual, and no attack's median was.

**That was still too kind.** On an idle machine the usual p99 is 3 ms. These are three pairs each at `51e76bb`, with TLS.

| attack | usual p99, ms | attacked |
|---|---|---|
| unfinished headers | 3.1, 4.3, 3.0 | 3.2, 3.1, 3.1 |
| silent connections, gRPC | 3.7, 33, 3.2 | 3.1, 3.4, 4.4 |
| the same, peers | 7.2, 2.9, 3.0 | 3.8, 3.5, 4.4 |
| 900 unfinished messages | 3.3, 3.0, 3.1 | **12.7, 14.0, 8.6** |
| one unread stream | 3.1, 3.2, 3.4 | 3.3, 3.0, 3.2 |
| the same on 200 connections | 3.1, 3.1, 3.4 | **11.9**, 3.2, 4.2 |

So the unfinished messages **missed** the aim of twice the usual p99 while they arrived.

## Heavy connections change threads

In a profile of that attack the largest item, at 28%, was the kernel clearing fresh pages. A C loop that touches 512 MiB showed why: in this virtual machine
the first touch of a huge page stops a thread for 5 ms. Turns bound the bytes that are read at a time, but one byte can cost that, and a payment needs several rounds of the event loop.

| option | result |
|---|---|
| No huge pages (`MIMALLOC_ALLOW_THP=0`) | The p99 under the attack was 13, 97 and 29 ms, against 25, 112 and 28 beside it on a noisy machine. Small pages still cost 1.2 ms for each 2 MiB, and ten buffers double in one turn |
| Stop reading from a caller that holds much | Not built. Until its last byte, the attack looks just like an honest client with a hundred large puts on one connection, whose frames HTTP/2 interleaves. If reading stops, none of those ever ends. If it only slows, there is a rate to choose, which either lets the attack hurt or holds the loader up for seconds |
| Grant window only to some of a caller's messages | Not built. Each stream may send its first window unasked, so the windows would have to be small for everyone, and an attacker would open more streams |
| **Poll a heavy connection on another thread** (`crates/server/src/lanes.rs`) | Chosen. Nobody waits and there is no timer, and a connection that moves is no worse off than before |

A connection and all its calls are one future, which is handed to the `bulk` thread while its buffers exceed 512 KiB, and handed back afterwards.
That alone cured the unfinished messages. The 200 unread connections still raised the p99 to 7 to 40 ms, because the thread for clients decoded and kept their 200,000 scans before any answer was
large. So a connection is also heavy while the requests in its queue ask for more than a window of answers. The thread for clients then spent 40 ms in stretches of over 2 ms, where it had spent 210.
In the regression test it touches about 10 MiB under the first attack; without the move it touched 580.

Running every attack again found three more causes.

- **Messages for calls that are over** took the p99 from 10 ms to 18–29, by growing the transport's tables. Streams beyond the limit on calls now count as buffers.
- **Silent connections** had their first buffers made on the thread for clients, and with TLS those to the port for peers had theirs made on the core thread. A connection is now heavy until its
  first call, and peers' handshakes have a thread of their own.
- **The first flood on a node was still far worse than the second.** Linux doubles a process's table of files as it fills, and in a process with threads each doubling waits for a grace period.
  A C loop of `dup` stopped for 23 to 32 ms at 256, 512, 1,024, 2,048 and 4,096 files. A node now grows its table to 16,384 before it starts a thread.

### Every attack, beside a control

The machine was shared, with a load of 9 to 33, and its usual p99 changed from 1.3 ms to over 10 within minutes. So each run has a *control*: a second cluster under the same load in the same seconds, and not attacked.
Both have three nodes with their data in memory, a raised priority, and 5,000 transfers a second for 4 s. The attack begins with the measuring, on one node, and with TLS under the same certificate as the transfers.
Each cluster was attacked three times, and its growth is from before the first to its peak. Every audit was clean, and no transfer was given up. The `wide` attacks are single legal requests, of 1,000 gets, 1,000 scans or 300 appends.

| attack | plain: p99 in ms, control → attacked | with TLS | growth, MiB |
|---|---|---|--:|
| `messages` | 1.9 → 2.1, 1.5 → 1.5, 1.3 → 1.4 | 8.1 → 10.8, 13.6 → 14.8, 8.7 → 10.6 | 550, 567 |
| `unread-connections` | 2.1 → 2.3, 2.4 → 3.1, 4.1 → 5.3 | 5.9 → 7.1, 6.3 → 10.2, 6.5 → 8.8 | 578, 530 |
| `headers` | 4.1 → 4.6, 10.3 → 5.2, 10.6 → 8.0 | 4.8 → 4.6, 11.4 → 10.9, 7.4 → 11.7 | 146, 198 |
| `silent-clients` | 2.1 → 2.3, 1.5 → 1.5, 1.5 → 1.5 | 3.4 → 3.7, 6.3 → 5.7, 7.2 → 6.8 | 177, 220 |
| `silent-http` | 1.9 → 2.0, 1.5 → 1.5, 1.6 → 1.6 | 6.8 → 7.7, 7.7 → 7.7, 3.5 → 3.5 | 133, 241 |
| `silent-peers` | 1.9 → 3.5, 1.4 → 1.7, 4.7 → 5.8 | **2.9 → 9.2**, 2.1 → 2.2, 3.3 → 3.4 | 81, 216 |
| `idle-streams` | 4.4 → 3.6, 1.9 → 1.9, 1.9 → 2.1 | 6.1 → 6.9, 4.4 → 5.5, 2.5 → 2.6 | 474, 476 |
| `frames` | 10.3 → 8.5, 8.6 → 10.0, 1.5 → 1.6 | is for a node without TLS | 268 |
| `resets` | 2.0 → 2.0, 1.5 → 1.5, 1.7 → 1.8 | is for a node without TLS | 419 |
| `unread-stream` | 3.9 → 3.9, 4.5 → 4.6, 6.8 → 6.8 | 17.9 → 13.1, 8.1 → 7.4, 10.2 → 10.9 | 74, 61 |
| `unread-calls` | 8.4 → 8.2, 5.9 → 5.9, 7.0 → 7.0 | 11.1 → 12.0, 107.0 → 23.0, 2.4 → 2.3 | 101, 99 |
| `bait-and-switch` | 7.4 → 6.9, 6.2 → 7.1, 8.0 → 8.2 | 2.1 → 2.3, 1.9 → 2.1, 1.8 → 2.0 | 265, 227 |
| `empty-requests` | 6.8 → 7.5, 6.8 → 6.3, 7.4 → 7.5 | 2.3 → 2.3, 1.8 → 1.7, 9.8 → 9.4 | 156, 146 |
| `wide-gets` | 13.1 → 14.0, 9.9 → 10.2, 11.7 → 11.6 | 10.2 → 11.2, 4.4 → 7.2, 2.1 → 2.1 | 53, 60 |
| `wide-scans` | 6.9 → 6.8, 8.4 → 9.6, 6.9 → 5.5 | 12.7 → 16.1, **15.6 → 33.3**, 17.9 → 12.4 | 66, 48 |
| `wide-appends` | 5.6 → 6.0, 5.0 → 6.7, 7.0 → 5.8 | 4.9 → 4.7, 5.5 → 5.6, 5.5 → 6.0 | 265, 321 |

Two pairs of 90 are beyond twice the control. The first was the table of files, which was fixed after this series. Six more pairs of `silent-peers` with TLS, on two new clusters, then gave
6.7 → 7.6, 2.2 → 2.3, 1.8 → 1.8, 2.1 → 2.1, 1.8 → 1.9 and 1.8 → 1.8. The one of `wide-scans` came at a load of 30, and is not explained; three more pairs gave 2.7 → 2.6, 2.8 → 2.8 and 6.4 → 6.5.
Three more of `messages` with TLS gave 3.1 → 3.6, 2.9 → 2.9 and 4.8 → 4.7.

A control also feels what the attack costs the whole machine, which flatters the comparison a little. Two earlier series compared runs one after the other, and a third had its data on a disk that other work kept busy.
In those, the usual p99 itself ranged from 1.3 to over 200 ms, and single pairs differed by up to 30 times, so they show nothing either way beyond the three causes above.

### Again, on disk and on the flat data path

The same runs at `f599afe`, with the data on the machine's disk and no raised priority. The plain and the TLS series ran side by side, and a compiler used up to eight cores for part of the time.
The worst of the 90 runs is 1.4 times its control. A control shares the disk and the machine, so it would hide an attack that slowed those for everyone; but the controls of the attacks that
once took the p99 to between 9 and 14 ms were themselves at 3 to 5.

| attack | plain: p99 in ms, control → attacked | with TLS | growth, MiB |
|---|---|---|--:|
| `messages` | 3.6 → 3.4, 3.7 → 3.1, 4.9 → 4.6 | 3.6 → 3.7, 3.5 → 3.4, 5.2 → 5.1 | 561, 595 |
| `unread-connections` | 3.7 → 3.6, 3.3 → 3.5, 3.4 → 3.6 | 4.2 → 4.4, 3.5 → 4.3, 4.0 → 4.5 | 547, 531 |
| `headers` | 3.2 → 3.4, 3.4 → 2.3, 2.9 → 2.5 | 3.6 → 3.7, 3.7 → 3.7, 12.4 → 12.7 | 178, 234 |
| `silent-clients` | 3.8 → 3.8, 2.9 → 2.8, 3.6 → 4.2 | 3.7 → 3.7, 3.9 → 4.3, 3.0 → 2.9 | 175, 257 |
| `silent-http` | 18.8 → 17.5, 3.9 → 3.9, 3.5 → 2.6 | 12.6 → 13.6, 4.1 → 4.0, 3.7 → 3.9 | 127, 282 |
| `silent-peers` | 27.4 → 22.0, 4.4 → 4.4, 4.2 → 5.7 | 4.3 → 4.3, 12.7 → 12.6, 4.4 → 5.2 | 73, 242 |
| `idle-streams` | 16.3 → 16.8, 4.9 → 4.3, 4.4 → 4.4 | 6.3 → 5.4, 8.9 → 8.8, 4.9 → 5.3 | 478, 506 |
| `unread-stream` | 6.4 → 6.0, 4.7 → 4.7, 6.9 → 6.0 | 3.7 → 3.5, 10.8 → 11.1, 5.5 → 5.6 | 88, 121 |
| `unread-calls` | 3.6 → 3.4, 5.7 → 5.4, 4.0 → 4.0 | 4.4 → 4.6, 8.4 → 8.1, 5.2 → 5.3 | 118, 104 |
| `bait-and-switch` | 6.0 → 5.7, 4.2 → 4.0, 6.1 → 5.3 | 3.7 → 3.8, 12.3 → 12.0, 5.2 → 5.2 | 237, 239 |
| `empty-requests` | 8.9 → 9.4, 5.1 → 5.1, 4.1 → 4.7 | 3.7 → 3.7, 10.1 → 9.7, 15.4 → 15.6 | 223, 201 |
| `wide-gets` | 5.0 → 4.9, 4.6 → 4.8, 3.7 → 3.9 | 9.1 → 9.0, 10.9 → 10.8, 11.5 → 11.6 | 58, 51 |
| `wide-scans` | 5.3 → 5.0, 7.3 → 7.9, 4.3 → 4.5 | 31.0 → 31.4, 9.2 → 9.0, 11.7 → 11.2 | 65, 88 |
| `wide-appends` | 10.0 → 10.8, 12.2 → 12.5, 13.1 → 15.7 | 8.5 → 8.7, 9.3 → 10.0, 6.2 → 6.4 | 189, 191 |
| `frames` | 11.7 → 11.3, 9.7 → 11.5, 12.0 → 13.2 | is for a node without TLS | 311 |
| `resets` | 15.7 → 16.1, 7.9 → 8.4, 7.9 → 8.6 | is for a node without TLS | 428 |

## What went wrong, and what is left

- A peer's buffer was first charged for its length. It doubled as it grew, the allocator kept the old copies, and the frames took
  the node to 1.2 GB. A frame is now charged and given its room at once.
- With a listening backlog of 128, the kernel dropped connections in a burst, and 6,000 took 10 to 17 s to get in. An honest one
  would have waited as well. With the system's largest backlog they take about a second.
- Large answers first took no turns. With TLS, 200 unread connections then raised the p99 by 1.7, 7 and 4 times in three runs. With turns it was by 4.7
  (at a load of 200), 0.6 and 0.7.
- **The port for peers is served by the core thread**, apart from its TLS handshakes. Without TLS a flood there is bounded in memory and files, but can slow transfers while it arrives. Making
  new connections read their first frame in small turns did not help (20 → 244 ms), and was taken out again. Accepting more slowly would lock real peers out.
