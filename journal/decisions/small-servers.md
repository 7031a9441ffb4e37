# Small servers were slowed by our fixed times

Status: current.

## The problem

Thirty-six servers of one core committed 15,360 transfers a second in a closed loop, where an earlier build had 35,966. That was on other machines, and probably with twice the clients.
Their metrics showed 78 turns a second, with 20 packets each. A quorum took 68 ms, and three nodes had over 1,000 requests in line.

To compare builds, we pinned 36 nodes with `--small` to three cores, twelve to each, so that each took itself for a server of one core. The load had a fourth. There were 108 ranges and 50,000 accounts, on tmpfs, under uniform load for 10 s.
The host was busy, and its speed varied by a third. These are all three alternating runs. Every audit was clean.

| | | `83d66be6` | `dab16dd6` | `36798b65` |
|---|---|---|---|---|
| 128 clients a node | commits a second | 9,071; 9,361; 7,916 | 5,230; 5,884; 5,353 | 10,270; 8,124; 7,915 |
| | packets a transfer | 3.3 to 3.9 | 5.2 to 5.3 | 2.4 to 2.8 |
| | TCP segments | 6.7 to 7.3 | 9.3 to 9.9 | 4.6 to 5.3 |
| | CPU, µs | 309 to 361 | 500 to 558 | 281 to 367 |
| 256 clients a node | commits a second | 9,118; 9,830; 7,321 | 5,527; 5,937; 6,112 | 11,521; 9,281; 7,112 |
| | given up | 489; 86; 732 | 864; 692; 1,003 | 11; 108; 1,258 |
| 50/s a node | TCP segments | 33.7 to 34.1 | 19.5 to 20.6 | 16.6 to 17.1 |
| | wake-ups | 11 to 12 | 11 to 13 | 11 to 12 |
| | p99, ms | 133; 124; 157 | 179; 165; 197 | 183; 196; 224 |

**It was a regression, of about two fifths.** The last column has the changes below, [fewer segments](fewer-segments.md), and other work of that day.
The closed loop is back where it was. The p99 at 50/s, which also fills these cores, is still worse than the oldest build's, and we did not find out why.

## The cause

**Wrong guess: that the new build spends more CPU on the same work.** At 5,000/s both took 595 µs a transfer, and the new one sent half the packets.
Flags alone told the rest. With 128 clients, `dab16dd6` committed 10,344 a second with `--fence 2s`, 11,235 with `--quiet 400ms`, and 12,190 with the first and `--quiet 800ms`.

Where packets fill a node, a turn writes to nearly every peer, however little it has for each. So a call takes about as long with few others as with many, and throughput goes with the calls under way.
The window aimed at 250 ms at most, never got there, and fell to its least size. It also went by the time that a request had *left*, so waiting in line made it stricter.
Beside that, the round was believed only up to 40 ms, and a coordinator gave up on delegates after 80 ms whatever the round was.

## What each change gains

Real processes were too noisy for all but the window. Lifting its cap to a second, alone, took them from 5,310 to 7,733 a second, and from 5.4 to 3.7 packets. With further changes, single runs gave 7,729 to 12,095 in no order, at 2.5 to 3.2 packets.
So the rest are single runs of the rig, from one build with a switch for each. Each row adds one change, except as it says.

    slow="--skew uniform --far 3 --near 3 --jitter 1 --sync 3 --beat 5 --speeds 1.6 --clocks 30"
    tessera-rig $slow --nodes 120 --ranges 360 --rate 30000 --duration 3500 --warm-up 2000 --grace 2000 --timeout 10000 --packet 0.3
    tessera-rig $slow --nodes 36 --ranges 108 --rate 20000 --duration 8000 --warm-up 4000 --grace 5000 --timeout 5000 \
        --packet 0.15 --message 0.01 --request 0.08 --evaluation 0.02 --turn 0.5

| p50 and p99, ms | 120 nodes | 36 nodes | |
|---|--:|--:|---|
| before | 266, 1,806 | 128, 303 | |
| a round is believed up to 160 ms | 218, 1,512 | 123, 288 | kept |
| the coordinator first looks after five rounds | 178, 693 | 122, 286 | kept |
| resends and replicas' questions go by the round | 166, 471 | 122, 284 | kept, at 8 and 16 rounds; this run waited about 0.4 s longer for the second |
| messages are held back for a round | 166, 490 | 122, 283 | dropped |
| an untroubled range fences every 16 rounds | 158, 456 | 109, 267 | kept |
| a slow fellow that keeps writing is not probed | 158, 494 | 108, 270 | dropped |
| windows allow six rounds, up to half the time left | 156, 433 | 108, 267 | kept |

I had expected most from longer holds. But the packets between fellows are already shared, and the twelve between the two sets of a transfer are each needed.
The rig's open loop hardly shows the window. A test in `slow_network.rs` does: its load waited up to 1,883 ms before these changes, and 444 after.

With 249 nodes at 250/s each, the p99 went from 338 to 221 ms if a packet costs 0.2 ms, from 2,102 to 615 at 0.25, and from endless to 2,078 at 0.3. At 0.1 it had been 57 all along.

## What it costs

Where rounds are long, failures are noticed later. A peer counts as quiet after three rounds, which can now be 480 ms. Records live up to four times as long, while a node's take under a sixteenth of their limit.
The mean starts from nothing, and needs some 300 attempts on each node to get there.

## What failed

**Keeping resends out of the round.** On lossy links a round includes the wait for a resend, which goes by the round. We suspected that of failing `lossy-majority`, when four of those ran on four cores.
The failures whose reason we kept were all [the known starving of a wide read](../bugs/wide-reads-starve-under-overload.md). `dab16dd6` failed one run of four, and the new build two of four.
With [a patch](small-servers.patch) after Karn's rule it failed two of four again, so we left that out. These are too few runs to clear the new times. With two or four cores, the new builds passed all four runs.

## What is left

- With `--beat 90`, so that a node is regularly over 80 ms late for its timers, 85% of the rig's calls fail, before and after. Probably it keeps taking itself for paused.
- Beyond the limit, some requests still wait in line until they are given up.
