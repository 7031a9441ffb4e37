# A beat for gRPC and for the load, and a client that encodes once

Status: current.

**Problem.** For 150,000 transfers a second on six nodes, the threads for gRPC may take 14 µs of CPU a transfer. They took 28 at the peak. The load generator shares
the machine, and took over 20. Its timer also ticked once a millisecond, which added to every wait that it reported.

**How it was measured.** The protocol could not yet carry that rate. So a throw-away change had each node answer every transfer 2.5 ms after taking it from the inbox, with
results of the usual size. All else was real: six nodes, 600 ranges, the inbox, gRPC, the client and the generator. Figures are µs of CPU a transfer, from
`/proc/PID/task/*/schedstat`, over runs of 4 s. **The machine was shared**, with a load of 9 to 17 on 32 cores and a busy host, and one build's figures differed by a third between minutes.
So compare only within a group of rows.

| 150,000/s | sending threads | gRPC | generator |
|---|--:|--:|--:|
| as it was | 6 | 14.5 | 23.6 |
| the same | 3 | 11.3 | 16.8 |
| a beat in the server | 6; 3 | 14.3; 12.3 | 21.9; 16.5 |
| | | | |
| the new client and generator, and the old server | 3 | 14.3, 13.9 | 16.9, 16.0 |
| with the server's beat, and responses encoded at once | 3 | 10.4, 10.7 | 12.4, 13.0 |
| | | | |
| the same, on a calmer host | 2 | 8.0 | 9.3 |
| with the generator woken by its beat, and not by a timer | 2 | 8.5 | 7.2 |
| those two at 250,000/s | 3 | 7.1; **6.5** | 9.4; **6.4** |

With TLS, at a load of 23, the last build took 14.5 µs in gRPC and 13.8 in the generator. On a real cluster that committed 73,000 a second, with a load of 40 on the machine, gRPC took 15.0 µs. At 25,000 a second it takes 31 to 50, since nearly every message then holds one transfer.

## What was chosen

**The server rests between rounds when it is busy** (`crates/server/src/beat.rs`). Whenever its event loop runs out of work, the thread sleeps out the rest of the beat,
deaf to sockets and to the node. The beat follows the same rule as the node's turns: none below 5,000 requests a second on the thread, and 500 µs from 20,000. A lone client never
meets it: run side by side, the old and the new build had a p50 of 1.46 and 1.45 ms, on a machine with a load of 38. Side by side they also committed the same in closed loops of 256 and 2,048 clients.

We had [dropped such a rest before](client-threads.md), and at first it again seemed to gain nothing (the third row). The generator's coarse timer was already a beat for the server. Clients
that do not share a timer give it none, and neither does the new generator.

**The generator has a beat too**, of 500 µs at 50,000 requests a second on a thread, and shorter in proportion below that. Where the next request is further off, it sets a timer of the kernel's.
A wait still counts from when the request was due, so it includes the rests. At 250,000/s, 99% of requests left within 0.6 ms of being due, and at 25,000/s within 0.4 ms. Its requests are
futures in one task, their lists are not on the heap, and their ids take no system call. One thread is started for each 60,000 transfers a second.

**The client's `Transaction` is one buffer**, encoded as it is built. Protobuf lets guards and operations come in any order, so nothing has to be sorted or copied. A batch is made by appending
those bytes. Routing searches an array of the first 16 bytes of each range's start. These were measured only together with the generator's changes.

## What is left

- About two fifths of the server's time was in the conversions between protobuf's types and ours, and in allocating for them. Reading requests straight from their bytes would save most of that.
- The generator's profile is flat: the largest items are the draw of accounts, at 8%, and the histograms of each range, at 5%.
- A closed loop is bound by waits, and the beat adds about half a millisecond to each. So give it thousands of clients to find a peak.
