# Fewer packets to a node that is far behind

Status: current.

## The problem

[On 249 servers of one core](../measurements/peak-on-separate-machines.md), every batch of accounts also wrote a note in one range. Its three replicas refused votes by the ten thousand and lost their connections.
We blamed the windows, of which each coordinator has its own, and meant to have replicas lend places.

The machines' own logs said more. On the two that we read, the processor was full for 140 s, and **Tessera had 14% of it**. The host kept 31%, and the rest presumably went to the kernel and the tunnel.
A packet costs that time when it arrives, whether or not the node reads it. The rig charged only for packets that were read, and there the range went on committing at its usual rate under any surge that we tried.

So the rig got `--interrupt`, a cost on arrival, and `--hot notes`. It then collapsed as the servers had, and **committed nothing even after the surge**.
In the first second half of a replica's packets were probes, since nobody had yet heard that it lagged. Later they were resent shares, questions and recoveries. The replica could take about 2,000 a second, or eight from each node.
A window of one call sends that many, and so do the other ranges' replicas, which have no window at all.

## The decision

In a cluster of 64 nodes or more, a node spaces its packets to a peer with which it shares no range (`flow/pacing.rs`). The peer is *behind* by its lag, or by half the time that its echo is overdue.
The pause is what that exceeds 10 ms by, times a 64th of the nodes and at most four times, up to a second. Messages gather meanwhile, and none is dropped. Any packet from the peer has the pause worked out anew.
No message or stored form was added, and no rule of safety changed.

## Options

These are calls answered over twelve seconds, with a surge in the middle four, on 249 nodes with seed 0. Every audit was clean. A star means that hardly any call was answered after the surge.
[The patch](pacing-packets.patch) has a switch for each of the first eight rows. It applies to `d2624fda` with the rig of `48edf0c1`.

| | A: notes, 80/s and 12 times that | B: a merchant takes half of 300/s, and 10 times | C: notes, 100/s and 50 times | D: notes, 40/s and 20 times, timeout 2 s |
|---|--:|--:|--:|--:|
| ms for a packet's arrival | 0.5 | 0.5 | 0.25 | 1 |
| before | 1,679 | 7,499 (\* for the merchant) | 481\* | 209\* |
| a coordinator rests after a late answer, which is a window below one | 2,114 | 7,503 (\*) | 481\* | 209\* |
| probes back off by half their age | 1,705 | 8,391 | 1,001 | 209\* |
| resends allow for lag | 1,830 | 7,515 (\*) | 3,089 | 209\* |
| those three together | 2,215 | 10,651 | 5,185 | 220\* |
| packets one lag apart | 2,234 | 8,716 | 4,155 | 262 |
| two lags | 2,501 | 9,182 | 5,006 | 690 |
| four lags | 3,950 | 9,707 | 6,296 | 849 |
| four, beyond 20 ms, and any packet excuses the echo | 2,606 | not run | 4,226 | 449 |
| **four, beyond 10 ms** | 2,817 | 9,225 | 5,847 | 756 |

    tessera-rig --nodes 249 --ranges 249 --far 1.5 --near 1.5 --sync 2 --packet 0.1 --interrupt 0.25 --message 0.03 --request 0.05 \
        --turn 0.1 --skew uniform --cross 0 --hot notes --rate 100 --surge 50 --timeout 10000 --duration 12000 --grace 3000 --timeline 1000

That is C. Small changes move these figures by a quarter, and with seed 1 it did not collapse before: 2,480 against 4,036. On 600 nodes a surge of ten times gave 1,777 before and 3,214 now.

**Two designs were not built.** Asking a replica for a place is itself a packet from every node, and leaves the probes as they were.
Sending such requests to the crowded range's replicas gives its three busiest nodes the coordinator's packets too, and large requests would not be bundled there.

## What it costs

| in the rig | before | after |
|---|--:|--:|
| 120 nodes, Zipf, 60,000/s: p99 in ms | 113 | 111 |
| the same at 100,000/s, near the limit, three seeds | 952; 1,063; 1,745 | 629; 1,036; 1,559 |
| 40,000/s with hops of 15 ms, where calls take 75 | 196 | 194 |
| a range was without its majority for 850 ms, and refused connections: its calls that fail 250 to 450 ms later | 18% | **43%** |
| and 450 to 650 ms later | 5% | **22%** |

So strangers find a range's return up to 200 ms later. After a freeze they find it at once, since the old probes are echoed.

## Wrong guesses

- The first form applied to every cluster, with a pause in proportion. Thirty nodes gained 3% at most, and three scripts failed. `Limits::paced_nodes` now says where it begins.
  Seeds are smaller than that, so only `schedules/pacing.rs` and the rig run it. Six hundred seeds passed once with the limit at two.
- It also looked at every waiting peer in every turn, which after a zone's loss would be 200 of them. They now wait in order of time.

## What is left

- It has not been shown on a real flood.
- While callers with long timeouts still wait in lines, new calls to that range take one to two seconds. Resting coordinators shortened that by a quarter or more, but answered up to 30% fewer calls, so that rule was left out.
