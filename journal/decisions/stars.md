# Stars: a busy account pays once for many transfers

Status: current.

The rules are S1 to S3 of [the protocol](../../docs/internals/optimisations.md#stars).

## The problem

`merchant@100000` committed 24,000 to 29,000 transfers a second on the account, and gave up half of all. The merchant's payers lie in 600 ranges, and a bundle needs one pair of ranges.
So each replica of the merchant handled a whole attempt for each payment, on one thread: a dozen messages, a record and, since six coordinators reach it out of order, usually a second round.

What a payment must cost there is its ledger row and one addition. Full bundles within one range reach 85,000 a second with five cells a transfer, so two cells should allow well over 100,000.
The payer's side cannot be shared. It costs what half of any transfer across ranges does, so the rest of the cluster then sets the limit.

## Options

| option | verdict |
|---|---|
| Send the requests to the merchant's replicas, which bundle them | Not built. It puts all the coordinator's work on the three busiest nodes, and needs four clients changed or a hop more. It is the only one that would fill bundles on 600 nodes. |
| Keep the attempts, and pack their messages | Not built. Each keeps its record, its place in the queue and its facts. |
| One wide bundle over all the payers' ranges | Not built for quiet adds. Every share lists every rider and range, and one range that dies after its vote leaves thirty other payers in doubt until it returns. |
| **A star, at the payers' own coordinators** | Chosen. The work stays divided, and the coordinator is a replica of each spoke. |

**A spoke sees an attempt over two ranges.** The hub cuts its part and its ruling down to that spoke's riders, so nothing in a spoke grows with the star, and its code hardly changed. The route is the only new form.

**Independence took three rules.** With Paxos over all ranges, a spoke that dies before it accepts leaves the decision in doubt, so only the hub accepts. A fast path would need the dead spoke's votes at a recovery, so there is none.
A star therefore takes a round and a sync more than a lone attempt at its best, and is formed only with four spokes. Lastly, riders that are answered apart pass one another, so they may share nothing at the hub but calm tallies.
B3 was too weak for that: it lets a rider write what an earlier one has read, and tested a window only against *earlier* riders.

**Waiting.** On thirty servers a coordinator has one payment a turn. So a key's stars leave about once in a round of votes, as syncs do in a journal. A fixed wait would be too long on one machine or too short on thirty,
and would slow a lone client.

## Weaker rules, and how each fails

| rule | what goes wrong | mutant |
|---|---|---|
| keep the fast path | the spokes commit, and the hub's recovery finds nothing accepted | `S1-fast-path` |
| any quorum may choose invalid | one spoke drops a star whose other riders were answered | `S1-spoke-decides` |
| R13 as it was | a spoke has forgotten the star, and another that has lost the decision accepts invalid | `S1-gone-at-a-spoke` |
| a spoke's ruling is the attempt's | the hub credits a payment that another spoke has declined | `S2-hub-takes-one-spokes-ruling` |
| an orphan ends whole | the hub drops its side of riders that have committed | `S2-orphan-ends-all` |
| only B3's assumptions | a rider is answered, and an earlier one then reads what it has overwritten | `S3-only-after-writes`, `S3-earlier-riders-only` |

## Figures

| single runs | without | with stars |
|---|--:|--:|
| `benches/transfers.rs`, half to one account: instructions a transfer on all six nodes | 324,000 | 233,000 |
| bytes of wire | 2,487 | 1,930 |
| µs on each of the merchant's nodes, and on the others (a crowded host) | 25, 17 | 17.5, 13.6 |
| the rig, 30 nodes, 80,000 a second: the busiest node | 91% | 36% |
| p50 and p99, ms | 47, 84 | 18, 28 |
| messages a transfer | 39.8 | 22.4 |

    tessera-rig --nodes 30 --skew uniform --hot merchant --rate 80000 --packet 0.005 --message 0.002 --request 0.003 \
        --turn 0.01 --beat 1 --far 2 --near 2 --duration 500 --warm-up 250

The rig charges for messages and not for riders, so it flatters the hub.

Six real nodes on 32 quiet cores, with two million accounts and rows of 5 or 6 s on one cluster. The build is `7c21d94e`, and took turns with itself with stars off. Every run is here, and every audit was clean.

| | | without | with stars |
|---|---|---|---|
| `merchant@60000` | a second on the account | 23,125; 20,597; 21,037 | 29,868; 29,860; 29,844 |
| | p99, ms | given up | 19.3; 20.2; 19.1 |
| | given up | 32,582; 40,428; 21,638 | 0; 0; 0 |
| | the busiest lane | 65 to 72% | 39% |
| `merchant@100000` | on the account | 19,469; 18,579; 17,570 | 34,094; 24,926; 29,731 |
| | given up | 212,333; 207,015; 195,328 | **70,945; 134,681; 89,933** |
| `merchant@150000` | on the account | | **26,643; 21,181; 21,344** |
| `payer@100000` | on the account | 43,196; 44,171; 45,672 | **39,340**; 46,159; 43,886 |
| | given up | 0; 0; 0 | **4,682**; 0; 0 |
| `payer@150000` | on the account | | **23,321; 25,430; 18,821** |

**The aim of 75,000 a second on the account is missed by more than half.** The merchant's lane is no longer the limit: at 100,000 no lane is over 42% busy, while the first threads of all six nodes average 88 to 90%.
Stars then have 29 or 30 riders. At 150,000 that thread's profile is flat. So the next gain is in the spokes' shares and the coordinator, which every transfer across ranges pays for.

A busy payer gains nothing. Four fifths of its transfers were bundled already, and one node coordinates them all. No thread was over 82% busy, so we suspect the limit of 64 requests a turn.

In one run at 150,000, hubs refused 16,000 votes a second, and 7,500 riders a second went on alone. Our guess is that resends at other nodes met their originals' ledger rows. A star's riders stay together through only one such refusal.

## While the hottest range changes

With processors that take no time, a busy account's p99 is 8.0 ms at rest, and 7.9 to 8.1 while its range moves, splits or merges (`schedules/hottest.rs`). So the protocol adds no wait.
What real nodes add is presumably work: the copy, a fourth replica, and the direct exchange in a closing generation. In the runs above, `hottest@75000` had a p99 of 39, 34 and 33 ms on the moving range, and 37, 35 and 28 over all transfers.
Its first threads were 88 to 89% busy. That range's p99 at rest was not recorded, and no real split or merge was timed.

## Wrong guesses

- The first form did without *all* delegates when one spoke's part was late. A fifth of attempts were late on thirty servers, so nearly every star would have been. Now one spoke does without, and the hub's delegate counts its replicas.
- The hub took a spoke's ruling for a sign that it was itself behind, and would have declined all delegations for as long as another spoke was in doubt.
- The first scripts never ran a delegated star. The transfer that made the key busy was still in its queue, so the hub declined.

## What it costs, and what is left

- While a spoke is without its majority, up to 30 other riders are answered but not applied at the hub. Their rows there cannot be read, a resend of one waits, and their spokes cannot finish a move.
  A question about the outcome is answered if the id is at home in the spoke.
- A coordinator needs 200 payments a second to count the key as busy, and four in one turn or a lagging hub to begin spacing. On 600 nodes few stars will form, unless clients send a merchant's payments to fewer nodes.
- Exact adds, and quiet ones over three ranges, form no stars.
