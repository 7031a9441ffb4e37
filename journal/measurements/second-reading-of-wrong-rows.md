# A second reading of W1 to W3 and the tallies

Status: a record of the builds that it names.

The reader had written none of this code. The method was to read it, list how one wrong row could still make money or stop a range, and script the likeliest.
Seeds that plant a wrong row fail only the wrong replica's machine. All three bugs needed a *sound* replica to be away for a while:

- [An abstention never lapsed](../bugs/abstention-never-lapses.md), which made money.
- [A straggler replayed an overdraft](../bugs/straggler-replays-an-overdraft.md). This is only narrowed.
- [The third replica could not settle a dispute](../bugs/orphan-cannot-settle-a-dispute.md).

## Still open

- **A dead replica's replacement may copy the wrong one.** The two then second each other, and a payment to another range is confirmed.
  `the_replacement_of_a_dead_replica_makes_no_money` is an expected failure. Two survivors cannot tell who is right, but comparing them before the newcomer votes would turn this into a halt. That was not built.
- **An outvoted replica keeps its rows only when its repair is installed.** They are lost if it is moved away first, or drops them to make room for the copy. That matters only after the above. It was read, and not scripted.
- Two voters that abstain at once leave the verdict to the third. That is by design.

## What held in scripts

- **A split that begins 0 to 300 ms after a disputed payment**, with the third replica down. I expected the generation to retire, and the dispute to end with it. But retiring needs a quorum to have *forgotten* the generation, which an open dispute prevents.
- **Random stories**, run after the fixes and not kept, since each takes about a second. Each had 36 payments over three ranges, six kills of any replica amid them, and links that lost parts and rulings.
  A quarter had five replicas, and a third `verify-all-writes`. In 60 with a wrong row, all replicas ended equal, with no money made and no dispute open. In 60 without one, a node died for good, and no attempt was left waiting, nor any alarm raised.

## What held on reading alone

| suspicion | why not |
|---|---|
| an ordinary move gives the wrong row two votes | the newcomer copies its leaver, and neither W1, W2 nor W3 counts those two together |
| a repaired replica hands on wrong blocks, or applies what it had evaluated before | the install empties its backlog, and has every attempt evaluated anew |
| a restart or a merge loses a dispute, or the rows to keep | disputes and the mark of being outvoted are journaled and inherited, and a replay repeats the order to keep |
| a part that is not believed helps to second a wrong ruling | it only stands in for a range other than the one in doubt, and with one wrong replica those are sound |
| two survivors wait for each other, directly or through a hub | each pair of part, ruling and replayed ruling has a rule |
| a hidden outcome row lets a resend pay twice | the bar is in the part, so two replicas must find it |
| a range answers from a read that another has withdrawn | every generation of a read-only attempt must confirm it, whatever the ruling |
| a withdrawn page condemns a sound replica | pages count only if a quorum confirms after the last has come |
| replicas differ on a deadline, or a resend fails by it | one range judges it, by the decided timestamp, and a recorded outcome comes before all guards |
| a resend gets another version | the outcome row has the version of the attempt that ran, and the coordinator compares it between two replicas as a value |

## A mistake of the simulator

Seed 771 failed with "the accounts cannot be used". Its last transaction lay in one range, and the wrong replica answered that an add had failed, which the promise allows. The others had committed it.
The simulator now sends the same request once more after the cluster has settled, and still demands that it has committed.
