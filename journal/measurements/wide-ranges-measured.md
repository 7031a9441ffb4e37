# Wide ranges and cheap returns, measured

Status: a record of the builds that it names.

## The question

[Wide ranges](../decisions/wide-ranges.md), [cheaper riders](../decisions/cheaper-riders.md) and [cheaper moves](../decisions/moving-at-the-peak.md) were each timed on a few crowded cores, or as prototypes.
What do they give together at full size, and how much of it is only the layout?

## Conditions

Release 0.9.0 (`f5448d2f`) and `7a4430f5` took turns, three times, on one virtual machine with 32 cores of an AMD EPYC and 128 GiB. Both were plain release builds, and each sent its own load.
Six nodes shared one disk and had 40 million Zipf accounts. A row lasted 12 s after 2 s of warming up, and `peak` began as soon as the accounts were open.
The newer build's rows measured both, called from a short wrapper that does the same as these commands:

    scripts/benchmark --tessera BUILD --reuse --seconds 12 peak closed-loop
    scripts/benchmark --tessera BUILD --reuse --seconds 12 --ranges 600 peak closed-loop

**The host was busy during the first three of the six runs,** which have a star. In those the machine's cores waited 147, 185 and 321 s for the host's, and in the others 34, 1 and 1 s.
So 0.9.0 has only one quiet run, and the newer build two. Do not compare medians. All 24 audits were clean, and no layout changed during a run.

## The peak

150,000 transfers a second were offered. Times are in milliseconds. An *endless* p99 means that over a hundredth was given up.

| | 0.9.0, 16 ranges | `7a4430f5`, 16 ranges | 0.9.0, 600 ranges | `7a4430f5`, 600 ranges |
|---|---|---|---|---|
| thousands committed a second | 143\*, 144\*, 150 | 150\*, 150, 150 | 149\*, 127\*, 149 | 136\*, 149, 149 |
| p50 | 97\*, 58\*, 16 | 31\*, 14, 13 | 98\*, 113\*, 30 | 153\*, 32, 30 |
| p99 | 2,343\*, 979\*, 49 | 87\*, 32, 28 | 8,225\*, endless\*, 122 | endless\*, 75, 146 |
| p99 of the moving keys | 2,572\*, 872\*, 52 | 69\*, 35, 27 | 8,782\*, endless\*, 124 | endless\*, 75, 164 |
| p99 of those ranges at rest | 117\*, 971\*, 47 | 133\*, 36, 27 | 1,737\*, endless\*, 115 | endless\*, 77, 141 |
| longest stall | 74\*, 97\*, 23 | 33\*, 12, 12 | 642\*, 1,410\*, 125 | 351\*, 120, 140 |
| given up | 0\*, 0\*, 0 | 0\*, 0, 0 | 17,756\*, 261,153\*, 0 | 79,670\*, 0, 0 |
| refusals | 169,476\*, 74,355\*, 0 | 164\*, 0, 0 | 524,318\*, 716,254\*, 0 | 378,616\*, 0, 0 |
| fast path, % | 55\*, 60\*, 74 | 67\*, 79, 80 | 79\*, 81\*, 91 | 82\*, 91, 91 |
| CPU for a transfer, µs | 113\*, 118\*, 135 | 120\*, 134, 140 | 136\*, 145\*, 140 | 141\*, 143, 142 |
| longest move, s | 12.0\*, 8.7\*, 5.9 | 13.6\*, 8.6, 7.8 | | |

## The closed loop

It had 4,096 clients, and ranges moved as at the peak. Nothing was refused or given up.

| | 0.9.0, 16 ranges | `7a4430f5`, 16 ranges | 0.9.0, 600 ranges | `7a4430f5`, 600 ranges |
|---|---|---|---|---|
| thousands committed a second | 144\*, 132\*, 168 | 122\*, 178, 172 | 127\*, 113\*, 151 | 128\*, 149, 149 |
| CPU for a transfer, µs | 130\*, 136\*, 120 | 122\*, 110, 111 | 156\*, 160\*, 140 | 153\*, 142, 143 |
| p50 | 27\*, 29\*, 23 | 31\*, 22, 21 | 30\*, 34\*, 26 | 30\*, 26, 26 |
| p99 | 54\*, 58\*, 50 | 73\*, 54, 74 | 62\*, 71\*, 53 | 64\*, 54, 54 |
| p99 of the moving keys | 55\*, 56\*, 52 | 70\*, 58, 80 | 63\*, 73\*, 54 | 62\*, 53, 54 |
| p99 of those ranges at rest | 69\*, 58\*, 46 | 87\*, 37, 37 | 61\*, 71\*, 53 | 63\*, 53, 54 |
| longest stall | 16\*, 20\*, 21 | 28\*, 34, 44 | 63\*, 86\*, 55 | 63\*, 55, 55 |
| longest move, s | 8.5\*, 8.7\*, 8.7 | 14.9\*, 14.0, 14.5 | | |

## Against the targets

| with 16 ranges and a move under way | target | quiet runs | |
|---|--:|--:|---|
| closed loop, thousands a second | 300 | 178, 172 | missed |
| its CPU for a transfer, µs | 70 | 110, 111 | missed |
| p99 at the peak | 15 | 32, 28 | missed |
| p99 of the moving keys there | 25 | 35, 27 | missed |
| that p99 over the same ranges' at rest | 1.5 | 1.0, 1.0 | met, but 1.6 and 2.2 in the closed loop |
| given up at the peak | 0 | 0, 0 | met, also on the busy host |
| closed loop with 600 ranges, thousands a second | 151, as before | 149, 149 | within 2%, which one run cannot tell from noise |

- **From the old default to the new, the closed loop gains about a seventh, and the peak's p99 falls to a quarter.** Most of that is the layout. With 16 ranges for both builds, the newer code commits 2 to 6% more
  for 8% less CPU, and its p99 at the peak is 28 to 32 against 49. With 600 ranges it gains nothing that these runs can show.
- **The new default bore a busy host.** Its p99 was 87, where every other pairing of build and layout took about a second or more. That is one run, and the host's load was not the same for each.
- **In the closed loop the newer build is worse in three ways.** Its one move outlasted the load in every run, where 0.9.0 needed under 9 s. Its p99 and its stalls are longer too. The slower move may be the [CPU budget](../decisions/cpu-budget.md) putting payments first, which we did not check.
- **The prototype's 212,000 to 221,000 a second were not reached.** It had twice the clients, 24 ranges and no moves, so these runs cannot say whether the code or the conditions differ.
- [Where the time goes](where-the-time-goes.md#six-nodes-with-wide-ranges) has the peak's stages and threads.

We did not measure rows of 60 s, `closed-at-rest`, `across`, `merchant`, `payer`, `reads`, `statements` or `one-client`.

## Failures at 105,000 transfers a second

Four of nine returns from a lost zone, a cut-off or a stalled disk [had collapsed](../decisions/a-cheap-return.md#on-a-quiet-machine), and the cure had been seen only in the simulator. So `8ffb221a` ran six times on a machine of the same kind,
at the same size: 16 ranges, **four million accounts**, and a fault of 6.8 s in 17. Release 0.9.0 was not run. A run's rows shared a cluster, and the last was `kill` and `freeze` in turn.

    scripts/benchmark --reuse --accounts 4000000 --seconds 17 zone-loss@105000 cut-off@105000 stalled-disk@105000 kill@105000

All 24 audits were clean. The cores waited 4, 25, 4, 88, 2 and 1 s for the host's. *Never* means not within 8 s, under load.

| | p99, ms | longest stall, ms | current after, s | given up |
|---|---|---|---|---|
| zone loss | **endless**, 84, 89, 93, 65, 61 | **905**, 30, 35, 29, 34, 24 | never, never, 6.9, never, 5.5, 5.7 | **120,250** in the first run |
| cut-off | 207, 53, 53, 70, 35, 38 | 111, 23, 24, 25, 19, 22 | 7.0, 4.7, 6.9, 5.1, 4.4, 4.4 | none |
| stalled disk | 213, 62, 54, 82, 45, 44 | 112, 21, 22, 34, 20, 36 | 3.5, 4.7, 5.4, 6.9, 3.4, 3.1 | none |
| kill (runs 1, 3, 5) | 103, 55, 42 | 69, 27, 25 | 7.9, 6.6, 5.4 | none |
| freeze (runs 2, 4, 6) | 90, 45, 41 | 82, 18, 37 | 5.5, 5.1, 3.0 | none |
| **target** | 50, met in 7 of 24 | 100, met in 21 | 6.8, met in 16 | none, met in 23 |

**The collapse is rarer, and is not cured.** One of those 18 returns collapsed, on a quiet host. The zone came back at 8.5 s. The worst p99 of each second was 38 to 99 ms until 14 s, and then endless until the load ended.
There were 207,241 refusals. Over that row two of the survivors refused 11,038 votes, called off 1,907 delegations and began 716 recoveries. The only warnings were nine reset connections, and the cores waited for the disk under 1% of the time.
The cause is not known. The later rows of that run shared its cluster and were the worst of their kinds, so they may show its after-effects. The order of rows also differs from the earlier runs, where these three came last.

Failures were not measured with 40 million accounts, or at 150,000 a second.
