# A clean stop proves the disk to one later start

Status: current.

**Problem.** A planned reboot beside a dead node stopped their ranges until an operator said `tessera node trust --rebooted`. The
ranges that the two shared committed nothing, and their repair never ended. [No rule among a range's own three replicas can help](../bugs/what-no-anchor-can-close.md), but the system range is a fourth party.
Below, X is the node that stops, A the replica that is absent in the end, and P the third.

**The idea as first put:** a clean stop leaves its journal's position in the system range as a token for one use, and the next start may vote only once it has used the token up, or has heard every voter.
It is sound, but only with the six rules below. One half of it proved needless: the stop need not write to the system range.

## The design

The token is the last fact of the life's own journal. A journal has no holes, so a disk that has that fact has all that the life promised, and no position needs comparing.
What the disk cannot show is whether another start has been made from it. So the next start reads its member's row in the system range, which has the number of the last token that was used and the boot
that used it, and replaces it under a guard. If it wins, its replicas go on as if the anchor were there. If another boot has won, its disk is suspect.

## The argument

Let L2 be the start that uses the token, and let it go on with P alone. A write is lost only if some other life L1 has voted in that range, after the stop, and L2 does not learn of it.
L1 has not used the token, since only one boot does. So L1 has heard both A and P first:

- If its disk had the token or its announcement, that binds it to, whatever its anchor said.
- If its disk was older than the announcement, no anchor fits it, and the usual rule binds it to.

Both synced L1's boot before they answered. So P exposes L2, unless P was restored too, which makes a majority. If P has been replaced since, its successor knows of L1 as an arrival, and L2 is suspect.

## The rules, and the schedule that loses a write without each

The first five have scripts in `clean_stops.rs` and mutants in `token.toml`.

| rule | without it |
|---|---|
| 1. An unused token binds even a start that has its anchor, and outlasts kills and checkpoints. | X restarts without a reboot, cut off with A, and they commit. X then reboots on a snapshot from during the stop, uses the token, and goes on with P. |
| 2. The word for reboots does not waive it. | The same, with a reboot and a true word in place of the anchor. The word for a copy does waive it, since that already demands that no other copy is ever started. |
| 3. It is announced first, in a batch that the anchor covers. | The anchor is not raised after the last batch. A snapshot from just before that batch fits the anchor and escapes rule 1, and one from just after it uses the token. |
| 4. The start after it is an arrival. | L1 has its anchor and hears every voter. P is replaced by a node that never meets L1. |
| 5. It proves the disk only to the very next boot, and a life that has a doubt or an unused token leaves none. | A snapshot from the middle of L1 has the token too. And a second clean stop would launder any old disk. |
| 6. It does nothing in the system range, or in a range whose sets all have more than three. | The system range would vouch for itself. With five replicas L1 need hear only three, and one of those may be restored too. Such ranges need no token beside one dead node. This rule is only reasoned. |

## The cases that we were afraid of

- *A start that hears every voter and leaves the token unused.* That is the argument. It also goes on trying to use the token.
- *A snapshot that is started twice.* The row lets one win. Mostly the loser is exposed before it reads the row, by a voter of the system range that has met the winner. So the row has unit tests of its own.
- *A write in doubt.* The stop makes none. If its last batch is lost, the announcement binds the next start and proves nothing. If the use is in doubt, the row is read again, and names the boot.
- *A system range that needs the rebooted node.* It waits for the word as before, which is so in every cluster of three nodes, and may be so with four. One word is still enough.
- *600 nodes in turn.* Each costs two small transactions, a row of 12 bytes and no epoch. The script has seven nodes. The row of a removed member stays.
- *Version 7.* No token is left, so nothing changes until the upgrade is finalized.

## What was weighed and dropped

| option | why not |
|---|---|
| writing the token to the system range at the stop | The node must be silent before it knows its position, and must talk to write it. A stop would wait for the system range, and a write in doubt would count as made. |
| the token in the map | 1,200 epochs for a rolling reboot |
| no row, but a majority of the system range that has met the boot | Sightings do not move with the range. A row does. |
| journaling the disk as whole once the token is used | Two clean reboots could then outrank L1's arrival before any replica had heard a peer. So the proof lasts for one life. |

**Wrong guesses.** We first took the token for a pure gain that concerns only reboots, and found rule 1 while writing the argument. Rule 3 was found while wiring the stop.

## In the simulator

Two seeds in seven have clean stops. Their absence is played with a snapshot from during a stop, which is started after the disk itself was, amid partitions, further stops, moves and true words.
With `--clean-stops --with absence`, 2,200 seeds lost nothing, 300 of them across an upgrade. In one, 1871, a node was killed just after its announcement, and the monitor did not yet know that as a cause for doubt.
With `--only absence`, seed 4 catches a token that proves its disk before it is used, and seed 26 catches the lack of rule 1.

## What it costs

- **A clean restart without a reboot now needs the system range or every voter.** If it has neither, a range waits that did not before. A node that knows the system range to be down leaves no token, which spares most such cases.
- A kill in the second between the use of the token and the end of recollection brought back the need for a word, until [that was mended](../bugs/a-kill-just-after-a-planned-reboot-needs-an-operator.md).
- A start that follows a clean stop is an arrival, so `is_cut_short_unnoticed` no longer sees through it. The other two signs of a machine that was set back with its memory remain.
- A stop takes two more syncs. It took 0.11 s in all, and every range had committed again 1.7 s later, on a busy host.

It also closes a hole: a folder that was stopped cleanly and left beside its anchor now waits, once its copy has used the token.

## A newcomer made its node unready

The repair of a waiting range gave a healthy node a replica that nobody could vouch for, and that node then failed `/readyz`. The token hides this for planned reboots, but a power cut still showed it.
A node now counts as serving once it is vouched for in every range in which it votes. Not starting such a repair was the other way, but a range can also lose its quorum after the move has begun.

## A start that lost the token halted ranges

**Problem.** The promise check played rule 1's schedule on real processes. L1 started cut off with A, and answered nothing. The snapshot, L2, used the token and served with P.
A returned and showed L1's boot, and five ranges halted, after one restored disk and no word. Without tokens, L2 would have waited for A and been refilled.
Our scripts left A dead, and the seeds let an old disk raise a halt, which their operator lifts. So neither could see it.

**The fix.** A disk journals the number of each token that it uses (`Fact::TokenUsed`), before any vote that rests on it, and again after each checkpoint.
A witness that shows a start which lost such a token still has the disk set aside, but the ranges that go by tokens do not halt. The shown boot must be none of this disk's, and one of these must hold:

- It has the number of the start after the stop, so it cannot come from a later state of this disk.
- It has a higher one, and the disk has not heard the witness since that start. This is L1 restarted. A witness that was heard since then had not met L1, and so shows a later copy.

**Why that is sound.** A halt says that another life may have voted with A. By rules 1 to 3, L1 and its restarts were bound whatever their anchors or the word for reboots said, and by rule 5 they left no token of their own.
Had they heard every voter, P or its successor (rule 4) would have stopped L2 before it voted. So L2 missed no vote. The ranges of rule 6 halt as before, as all do if `strict-restarts` is off or the machine was set back with its memory.

Setting L2's disk aside is then the loss of one disk. Each of its quorums had P, A alone is no quorum, and the heir is a new member. If P is down the range waits, and R17 keeps the disk until a majority holds its ranges.
Peers raise no halt for two boots. They discount, or pass on an arrival that makes L2 wait, and neither adds a vote.

| option | why not |
|---|---|
| not noting `went_without` in a life that the token proved, which was our first guess | L2's next start has only its anchor, goes without A too, and would halt. It would also spare a machine that was set back before the stop. |
| keeping the disk, and having A adopt L2's boot | It saves a refill, but A would have to believe a chain that lacks what it saw, and boot numbers could fall at every peer. |
| sparing every higher boot | A copy from after the token's use, which an operator has trusted, would lose writes with no halt. A script has this. |

**What it costs.** The halt was also a net under an operator's false word, though never a promised one. It no longer catches a waived token whose snapshot is started after all, nor a trusted copy whose witness has been unheard since the token's use.
A disk that an operator takes back is spared nothing, so its ranges with A may halt then.

The script first wrote at the instant when L2 became ready, and was refused as overloaded while the range recovered an attempt that was six seconds old. It now waits as the other scripts do.

## A second reading

The reader had written none of this, and found no schedule that loses a write. A range that the snapshot has never held was the likeliest, but its new replica begins as suspect, which no token ends.

**Does anything stay down that came back before?** 400 random stories were each played at version 7, which has no tokens, and at version 8. They had 3, 4, 5 or 7 nodes, of which one died before or during the stop.
All the others, or a majority, stopped cleanly once or twice, in any order, some with a wrong clock or low disks. In a third of the stories some machines also rebooted. The script took two minutes, and was not kept.

- **Without a reboot, every range came back** that does so at version 7.
- **In 8 stories a range stayed down that served at version 7.** In each, reboots beside the dead node had left the system range waiting for an operator, at both versions. Until the word is given, more ranges now wait with it.
  A script shows that the same word, given to the rebooted nodes alone, brings all of them back.

That wait cannot be removed whole. A start that has its anchor, and reaches neither the system range nor one fellow, cannot know that no snapshot will later use the token beside just that fellow.
It could be narrowed: a token could name a node that was already dead at the stop, and allow every start to go without that one and no other. That does nothing for a node that dies during the stop, and is one more rule, so it was not built.

## A token that names the dead node

In a cluster of three, a planned reboot beside a dead node still needs a word. `a_planned_reboot_beside_a_dead_node_of_three_needs_no_word` shows that, and is expected to fail. The narrowing above was later built in the simulator, in two forms.
In both, a token named the node that was down at the stop, and proved the disk in every range, without being used, to a start that had heard all the other voters. Both ended the wait.

| form | what failed |
|---|---|
| A start from such a token may go without the named node and no other. | The named node returned, and the third was cut off. The node that had stopped came back with its anchor and waited, although a majority was up and no machine had rebooted. |
| It may also go on as it does today. | That start committed with the named node. The snapshot from the stop then went on with the third, and the write was lost. |

`a_clean_restart_among_three_goes_on_with_either_fellow_and_its_snapshot_loses_nothing` plays both. There is no third form. At the end of that story X and P have the same disks and packets as after a planned reboot, so either the reboot
waits, or the restart before it does. Restarts are the more common, and every upgrade makes them, so the wait stays where it was.
