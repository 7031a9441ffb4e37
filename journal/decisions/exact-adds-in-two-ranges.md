# A storm of refusals that was a chain of parts

Status: current.

**Problem.** Each transfer debits any account, and credits a fee account and one of twelve merchants in another range, all with exact adds. Offered 3,000 a second, nine nodes committed under 1,000 and refused tens of thousands.
It was first seen after a move had parted the two ranges, and taken for a fault of flow control.

**Cause.** The fee account's next attempt needs the merchants' part of the last one, which needs the fee account's part of that merchant's last. So four or five transfers get through in a round trip, however idle the nodes are.
Presumably a node that held both ranges used to hide that, until W2 asked for a second part. The refusals are only the backlog, sent again every 60 ms. No window can mend that.

| option | verdict |
|---|---|
| Send a part before its attempt is ready, if it cannot fail | Not built. It breaks R6. |
| Bundle requests with the same three ranges | Not built. A coordinator with many ranges would seldom have two. |
| One wide bundle | Not built. Its ruling waits for the hub's sync, so a small one is slower than none. |
| **A bundle over up to eight ranges, for the requests of one key** | Chosen. It needs no new form or rule: B3 already holds for any number of ranges. Its riders share their fate, but so does all that lines up on one exact key. |

Requests gather for as long as the key's last attempt waited beyond three times its decision, so nothing changes until a chain has formed.
Voters must not apply B5 to such a bundle, since some merchant's queue always has an attempt that is late.

Nine real nodes and the load shared five cores of a host whose load was over 100. These are single runs, one after the other.

| offered a second | | before | after |
|---|---|--:|--:|
| 3,000 | commits a second after the move | 250 to 490 | 2,000 to 3,400 |
| | answered within a second, before the move and after | 17%, 4% | 100%, **89%** |
| 1,500 | answered within a second | 45%, 18% | 100%, 100% |
| | most refusals in a second | 49,183 | 432 |

A later build gave 100% and **87%** at 3,000, with up to 18,600 refusals a second for some seconds, and then worked its backlog off. The aim is 90%. We have not tried it on a quiet machine.

`schedules/chains.rs` has the same load in virtual time. Transfers over only two ranges, with exact adds to busy keys in both, gain nothing from this. Quiet adds never had the problem.

## Why it still failed four runs in six

The nodes' processors were full, since an attempt over several ranges took some 6 ms of them, and there were too many attempts. **Two in five carried one request.**
Bundles shortened the key's queue, the spacing then lapsed, and requests went alone until the queue was long again. The other attempts were cut at sixteen riders, and had ten on average.
So 3,000 a second was all that the cluster could carry, and any disturbance left a backlog.

A key's bundles now stay a decision apart for as long as that gathers two requests, and are as large as any other bundle.
These are runs at 4,000 a second on four crowded cores, taken in turn, with the share that was answered within a second after the move.

| | first run | second |
|---|--:|--:|
| before | 61% | 17% |
| half a decision apart | 24% | 20% |
| a decision apart | 25% | 50% |
| 32 riders | 47% | 25% |
| **a decision apart, and 32 riders** | 99% | 100% |

Neither change helps alone. At 3,000 a second, the build that was kept answered 100% in six runs of six, and refused nothing from four seconds after the move. Such a request now waits half a decision longer on average.
