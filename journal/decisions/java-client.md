# The Java client

Status: current.

## The problem

Payments backends are written in Java too. The rules are those of [the Go client](go-client.md), but its shape does not carry over: a Go call waits on a goroutine of its own,
and Java 17 has no cheap threads. At 50,000 transfers a second, a stall of 100 ms would take 5,000 of them.

## Decisions

The alternatives in this section were reasoned about, and not built.

**One event loop owns the calls, the links and their sockets.** It is the Netty loop that gRPC runs on, so a request changes threads once on its way out, and nothing has a lock.
Callers build their own messages. The write is queued behind the calls that have arrived, so batches grow with the load, and no timer is needed. The price is that a client's loop has one core at most.

**Futures complete on the common pool.** On the loop, a callback that blocks would stop every payment, and one that asks for an outcome would wait for itself.
`thenApplyAsync` does not do for this: it passes a failure on from the thread that met it, and a failure is just when callers ask for an outcome. Blocking calls skip the pool.

**An interrupt ends a call as its deadline would.** An `InterruptedException` has no id, so the caller could not find out whether it had paid.

**Nothing counts as sent until the stream is ready.** gRPC would take messages earlier and buffer them, and a refused connection would then leave a payment in doubt. That the peer's certificate is a node's is checked at the same point.

**Messages are generated at each build, and used as they are.** Go's own encoder saved 15%. Here the cost was low enough without one.

**The JVM's cache of names is left alone.** It belongs to the whole application. When all names passed to new addresses at once, Java paid nothing for about 30 s, and that test takes 36 s where it took 12.
The test keeps the default, and the README names the setting. Netty's own resolver would avoid the cache, but also the system's rules for names.

**The linter and the tests run offline on what `scripts/install-test-tools` has built.** Stages that ran Maven's build side by side would share one `target`.
Plugins fetch parts of themselves only as they run, so the installer runs each. From an empty repository it took 43 s.

## Speed

The program is `tessera.Load`, among the tests, and its transfer is that of Go's. Three nodes with their data in memory shared three cores with the client, on a busy host of 32 cores.
CPU is that of the whole process, with the JIT compiler and the collector. 2,048 calls were open. After every run of transfers, every balance matched its receipts.

    java -cp 'clients/java/target/lib/*:clients/java/target/test-classes' -Daddr=127.0.0.1:7401 tessera.Load

With a load of about 25 on the host, four rounds of 8 s in one process:

| round | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| thousands a second | 32 | 42 | 46 | 44 |
| µs of CPU | 27 | 10.7 | 7.7 | 8.9 |

So 50,000 a second should take about half a core. **These cores did not reach that rate**, since the nodes took most of them.

With a load of up to 80, three alternating runs. Java's figure is its fourth round of 6 s.

| | thousands a second | µs of CPU |
|---|---|---|
| Java, futures on the common pool | 15, 9, 10 | 35, 47, 59 |
| Java, futures on the loop | 10, 12, 14 | 51, 42, 27 |
| Go | 11, 11, 11 | 48, 50, 54 |

The busy host made the same code five times dearer, so the cost of the pool is lost in the noise, and Java is no worse than Go. A starved JIT compiler is probably part of it. No profile was taken.

Also on the busy host, once each: an open loop of 10,000 a second, which is about all that it could then do, had a p99 of 0.3 s with no fault, 1.4 s with a node frozen for 3 s, and 0.14 s with one killed. No call failed.
One call at a time, a get took 0.6 ms at the median, a transfer 3.4, a get of 1 MiB 4.4, a put of 1 MiB 22, and a scan of 10,000 entries 25.

## Not covered

gRPC reports the bytes of an unfinished answer, but those of a request only when it takes them. So a request of 2 MiB has about four seconds to leave before its connection is replaced, which needs 4 Mbit/s. No test has a network so slow.
