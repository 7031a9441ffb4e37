# A verdict leaves its range only when two replicas have found it

Status: current.

## The problem

Parts are deterministic, so any one replica spoke for its range. That is sound only while all replicas have the same rows.
On three real processes, one bit was changed in one replica's table, with the checksums made to fit, so that a balance of 100 read as 900.
A payment of 500 to another range was answered as committed, and the payee kept it. The payer's other two replicas debited nothing. Every node was up.

Comparing afterwards finds the wrong row, but by then the other range has applied the credit on all its replicas, and they agree with each other.
So the second opinion must come first. [The protocol](../../docs/internals/verification.md#two-parts) has the rule, W2.

## When one part may do

A range with one dead replica and one that is catching up has a quorum, but only one replica that can evaluate. It must go on.

| option | what happened |
|---|---|
| One part does after 80 ms | A prototype made money in 24 of 48 stories. A wrong balance makes a queue calm on one replica, while the sound two rightly wait. |
| One part does once the other voters are quiet or abstain | The second prototype. A peer is quiet after 20 ms, so this is still a timer: a range that hears only the wrong replica believes it. The mutant `W2-silence` comes nearest to this rule, and makes money. |
| **The sender and the abstainers must be a quorum, and the rest absent** | Chosen. No silence makes one replica enough, unless another has said that it cannot evaluate. |

I expected the last to break the scripts in which a range loses its majority. It broke none. It does widen a window: an attempt whose range loses
its majority between the decision and the second part now holds its keys elsewhere, as an undecided one always did.
The rest must be absent (200 ms, or a broken connection) and not just quiet. That wait is paid once, and only with two replicas in trouble.

Two older scripts did have to change, those of H1 and of the hub's word. Both opened with an answer that only one replica had found.
They now have five replicas, of which two know the decision, and each still catches its mutant.

## What else had to be decided

- **A newcomer and its leaver are one witness.** The prototype counted any two voters. In the joint step of a move the newcomer has copied the wrong row, and seconded it. Now the two must be in one replica set.
- **A replayed ruling has a message of its own.** The prototype sent an abstention, and then the ordinary word. Had the first been lost, the second would have counted.
- **A replica that has applied no longer has its part.** Keeping parts would have meant a new fact in the journal, and larger records. So its ruling stands in, at the price of three ways to second one.
  A fourth, in which a replica seconds a fellow's ruling by its own part, was written and taken out, since rulings from two generations cover its cases.
- **A recollected ruling is journaled although it is not believed.** The other ranges may have forgotten their parts on this replica's word, and the peer may lose its disk next.
  Two peers' memories do not second each other, because a memory cannot say whether its effect was replayed. The replica asks again, which costs a round trip.
- **Values are compared, and pages are not.** Each replica may end a page elsewhere. The prototype exempted a write that scans altogether, so its verdict could be wrong.

## What failed

- The coordinator at first gave up on a second part if its sender had a gap in its letters. The first letter from any peer counts as a gap, so a payment that queued for two seconds was answered UNKNOWN.
  A gap now counts only once the attempt is forgotten, since until then a voter can be asked for its ruling.
- A script with 1 MiB for records was refused as overloaded while the record had a field for the recollected ruling. It now lies with the other ranges' words, which an attempt within one range hardly ever allocates.

## What it costs in the rig

600 nodes in three zones, 150,000 transfers a second, quiet adds. Single runs of `tessera-rig --duration 200 --warm-up 50`. The first column is the same code with only this rule taken out.
Each cell has p50 and p99 in milliseconds, and letters for each transfer. No call was late.

| load | one part | W2 | all writes verified |
|---|--:|--:|--:|
| Zipf, a fifth across ranges | 1.28, 2.78, 16.9 | 1.28, 3.59, 17.3 | 2.25, 3.63, 22.1 |
| `--hot merchant` | 2.57, 2.93, 33.5 | 2.62, 3.74, 34.5 | 3.41, 3.74, 36.9 |
| `--hot fee` | 2.75, 2.98, 61.9 | 3.55, 3.79, 63.6 | 3.55, 3.79, 63.6 |
| Zipf, a replica of the hottest range dies | 1.28, 2.86, 16.5 | 1.28, 3.66, 16.9 | 2.25, 3.74, 21.6 |
| Zipf, it freezes | 1.27, 2.85, 16.0 | 1.27, 3.64, 16.4 | 2.25, 3.68, 21.0 |

The last two are `--fault refuse` and `--fault freeze` with `--replicas 1 --victims 0 --at 60`. They leave out the calls that were sent to the struck node itself, which the rig's clients do not send again.
The longest wait was 4.9, 4.9 and 5.0 ms with the dead node, and 5.3 ms in all three with the frozen one. So a missing replica costs no timeout.

The 0.8 ms are two hops: the first part came from the coordinator's own zone, and the second cannot.

Under Cachegrind, `--nodes 12 --ranges 12 --rate 20000 --duration 1500` runs 14.85 billion instructions with one part, 15.08 with W2 (+1.5%), and 17.47 with all writes verified (a further 16%). That includes the rig's own work.

## What it costs on real processes

Six nodes on an otherwise idle machine with 32 cores (AMD EPYC), with a move a second. The three builds took turns, three times each, and every audit passed:

    scripts/benchmark --brief --reuse --accounts 2000000 --seconds 12 peak@75000 peak@100000 closed-loop

| | `83d66be6` | `4f6c9b92` | `4f6c9b92`, all writes verified |
|---|--:|--:|--:|
| at 75,000/s: p50, ms | 10.4, 6.8, 7.0 | 7.4, 8.3, 7.9 | 10.1, 9.9, 9.9 |
| p99, ms | 79.9, 14.1, 14.8 | 17.3, 39.9, 19.7 | 21.8, 22.7, 39.4 |
| CPU for a transfer, µs | 156, 142, 146 | 145, 146, 148 | 146, 145, 145 |
| at 100,000/s: commits a second | 94,585, 99,817, 100,277 | 85,736, 90,845, 97,354 | 96,836, 92,164, 95,066 |
| calls that failed | 32,449, 0, 0 | 117,804, 55,362, 17,374 | 112, 81,349, 19,321 |
| closed loop: commits a second | 100,798, 95,337, 95,994 | 79,156, 75,737, 81,735 | 84,675, 82,730, 73,312 |
| CPU for a transfer, µs | 125, 125, 129 | 143, 145, 135 | 132, 136, 151 |

**Verifying all writes costs nothing at the peak that these runs can show,** and 2 ms of the median wait at 75,000 a second. From the rig's 28% more letters I had expected it to cost over a tenth.
My guess is that six busy nodes write to each other in every turn anyway, so the further messages share letters. On 600 nodes they do not, and only the rig has measured that.
It was to be the default if it cost under a tenth of the peak, and so it is. The rig, the simulator and `scripts/benchmark` turn it off with `--no-verify-all-writes`.

**The newer build's peak is 18% below the older one's,** and it fails at 100,000 a second where the older one mostly holds. It differs by this rule, by the checks that replicas compare, by tallies, by versions in outcomes and more.
These runs do not say which of them costs that; [later ones](../measurements/cost-of-version-8.md) go further. This rule was not timed alone on real processes. The closed loop followed the overloaded row on the same cluster, which may have hurt the newer build more.

An earlier try on four cores of a crowded machine, with 1,024 clients, was too noisy to decide anything: 17,286, 16,891 and 12,462 commits a second, and with all writes verified 14,639, 14,074 and 14,775.

## What it took to verify all writes by default

It was to be the default if it cost under a tenth of the peak, and it does. But with it on, 20 of 706 scripts failed. I expected the two moves among them to be waiting for a second part. Both fail in the copy instead.

| scripts | what happens | cause |
|---|---|---|
| `feeding::a_move_ends_although_its_leavers_link…` | The move is turned back after 2.5 s, and no other source is tried. | The system. A copy that ran at 107 kB/s blamed a rate limit of 256 MiB/s. The source reported whether its last chunk had used up the allowance, and kept saying so while its window was full. It no longer does, and this script now passes. |
| `copies::a_repair_ends_although…` | The copy from node 1 is outrun after 8 s, and the next, from node 2, after 51 s. The move has not ended after 120 s. | The system. Only a source that was itself outrun passes the rate limit, and the newcomer may choose the other. By the second copy the range had grown sixfold. Every source now passes the limit once the map shows a move that was turned back as too slow, so no message was needed. The script now demands that only one copy is outrun. |
| eight of `set_back` and one of `restores`, which share `set_back_one_beside_a_listener` | The opening write ends in UNKNOWN. | Node 3 is cut off, and the link from 1 to 2 is dead, so only node 1 hears a quorum. |
| the two of `rules` about only one replica, `holes::h8_a_witness…`, `recollection::a_report_from_before…` and `tallies::a_copy_that_goes_on…` | A write ends in UNKNOWN. | Each withholds the decision or the fellows' letters from all replicas but one, and then waits for the answer. |
| both `reprieves::a_member_that_is_lost_while_it_runs…` | The peers never learn of the loss. | The script. An application can be granted only after some node's offer. In its 100 ms the empty disk drew three nodes, and the script held the links to all three. It now runs until such an application is on its way. |
| `quarantine::a_false_alarm_costs…` and `false_alarms::a_majority_in_quarantine…` | A replica is current when the script expects it to be in quarantine. | The scripts. They have one opening, and expect opposite things of node 1. The first needs it to have heard a quorum, which was left to gossip; otherwise two replicas are in quarantine, and both rightly go back to work. Three nodes of the system range now send it reads. The second looked at node 1 as soon as node 3 had the new map, and now waits until node 1 has it too.

The first two causes and the last two were traced. Those of the fourteen UNKNOWNs were read from the scripts and the lines at which they fail.
They show a price that no benchmark does: with one replica away and a link between the other two that works one way, a write within the range is answered without the setting, and with it ends in UNKNOWN.
Those fourteen keep their stories and turn the setting off in their plans, since an answer on one replica's word is the harder case for them.

The other scripts, the rig and two seeds in three run with the setting on, as it ships.

## What is left

- A read, and the pages of any scan, rest on one replica. So do the values of a write whose second part was lost and replaced by a ruling.
- A copy from a wrong replica that stays in the set gives the wrong row a majority. Only comparing cold rows before they are copied could prevent that.
- With one replica absent and another abstaining, the third is believed.

[A second reading](../measurements/second-reading-of-wrong-rows.md) found three bugs. Abstentions now lapse, and a replica's own part decides between fellows that differ.
