# Dialling beside a stalled connection

Status: current.

**Problem.** With a peer port's packets dropped for 250 ms in every 700, calls to that node had a p99 of 646 ms. TCP resends after 200 ms, and next after 600.

**Options.** The first two were [tried as settings of the kernel](catching-up-at-the-peak.md), and only the last was built.

| option | verdict |
|---|---|
| `TCP_RTO_MIN_US` | 353 ms at best. It needs a recent kernel, and the pause still doubles. |
| `TCP_THIN_LINEAR_TIMEOUTS` | It holds only with fewer than four packets in flight, and would resend at 400 ms. |
| `TCP_USER_TIMEOUT`, or less patience for receipts | Either hangs up on a peer that is only busy, and a dial into the outage is repeated only after a second. |
| refusing sooner | The calls that were already sent stay in doubt. |
| **dialling beside the old connection** | The first that gets through wins, and the protocol is told nothing. |

A connection that is owed a receipt reads `TCP_INFO` every 100 ms. If packets have gone unacknowledged from one look to the next, it dials every 20 ms, and less often as the stall lasts.
The new connection begins with the last moment of the old one, as after a reset. The kernel's count of retransmissions is no signal, since it first rises after 200 ms or more.

| three nodes, 100 adds a second, on a busy host | p99 | longest |
|---|--:|--:|
| before | 646 ms | 699 ms |
| after, two runs | 270 and 265 ms | 291 and 282 ms |

**Costs,** reasoned and not measured. A connection in use makes ten more system calls a second, and an idle one none. A machine that vanishes gets about 30 dials from each peer that was writing to it.
On a lossy path, a lost last packet may cost a new connection, with its TLS handshake, in place of a wait of 200 ms.
