# Up to four threads for the connections to peers

Status: current.

## The problem

On 600 nodes hardly any letter is shared, so each replica of a busy merchant reads and writes several for every transfer. [One thread](one-thread.md) served all of a node's connections.
Reading the code showed two more faults:

- That thread was called only once turns took half of the core thread's time. A node whose sockets took more than half could never get there.
- The core thread woke it once for each letter, with a system call each time.

## Options

| option | verdict |
|---|---|
| Threads of their own at all times | No. They cost a lone client two wake-ups a hop, as [measured before](one-thread.md). |
| Tokio's runtime of several threads | Not built. Its one event loop hands tasks to other threads, which is a wake-up more, and the core thread cannot be one of its workers. |
| Dial again on the new thread | Not built. Only the sender can, and a broken connection looks like a fault. |
| **An event loop for each thread, and connections that move** | Chosen. A connection is one future for all its life, so its order needs no argument. |

We had written that a TLS stream cannot be taken off its reactor. That was wrong: the socket under it can register itself anew with whichever runtime polls it.

A thread is added when those at work are 70% busy for 30 ms, and leaves when the rest would have been under 45% for a second. The first is called by the length of turns, which now includes the sockets' time.

## What it gains alone

One node answers 300 peers, each of which keeps one letter of 250 bytes in flight. There is no protocol and no TLS. The machine had 32 AMD EPYC cores and ran nothing else.
Each cell has three runs of 0.8 s. [A patch](socket-threads.patch) has the program: `OTHERS=15 cargo test --release -p tessera-node --lib hot_node -- --nocapture`.

| threads | thousands of letters read and answered a second |
|---|---|
| none | 43, 42, 61 |
| one, woken for each letter, as before | 38, 42, 58 |
| one, woken once a turn | 43, 44, 58 |
| two | 80, 70, 98 |
| three | 102, 113, 141 |
| **four** | **143, 151, 181** |

A letter and its answer take 15 to 26 µs, which over the loopback device includes the receiver's side of TCP. The core thread spends about 2 µs of its own on them.
**Waking once a turn showed next to no gain here**, against my guess: the thread never slept, so waking it was cheap.

A quiet node, and one with fewer than three cores, starts no thread. It pays two readings of the clock each time that a connection runs. A lone client was not timed, nor was a real merchant with hundreds of peers.

## The clients' thread

It does not need the same. A client's stream carries batches, so that thread's cost does not grow with the cluster. On three busy nodes it took 16 to 17 µs a transfer, beside 66 to 77 on the core thread.
Many clients that each send little would change that, and `--client-threads` is there for them.
