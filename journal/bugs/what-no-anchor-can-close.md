# What no anchor can close

Status: open.

These four are open. Each has a script in `testing/sim/tests/schedules/irreparable.rs` that is expected to fail. Each proof gives two runs that the nodes which must decide cannot tell apart, and that need different decisions.
The replicas are A, X and P.

## A reboot beside an absent replica must wait, or risk a write

*First run.* A dies. Later X loses power, and returns with its disk whole. *Second run.* At the same moments A is cut off from both, and X's disk is snapshotted and X cut off from P. A now reaches X. They are a majority, so they must commit a write.
Then A dies, and X reboots from the snapshot.

X and P have the same disks, memories and letters in both runs. If they serve in the first, they miss the write in the second. There are three ways out. X can keep something that is not set back with its disk: that is the anchor, which a reboot takes, and
one on a second disk would need a second sync for every commit. X and A can commit only with P's leave, which moves the wait to runs with nothing but kills and cuts. Or X and P refuse in both runs. A right answer ranks above availability, so they refuse.

After a clean stop, [the system range can decide](../decisions/clean-stops.md), if it works without X.

The same wait arises [after any reboot during a refill](power-cut-during-a-refill.md), although every machine returns.

## A majority that is set back in place, and rebooted

While no replica that knows better is heard, all that is left is exactly what a power cut at the moment of the snapshots would have left. After a power cut from which all return, the cluster must go on. Only someone outside can know: a client that kept a receipt, or the operator.

## A machine that is set back with its memory

It has its old anchor too, and never starts. To itself and to P it has only paused, and a pause must cost nothing. [A witness that is heard](machine-set-back-with-its-memory.md) can show it. Beside an absent one nothing can.

## A folder that was left on its old machine

P is down. X is stopped, and its folder copied to another machine, where an operator rightly trusts it. It commits a write with A. Later A is absent, and X is started on its first machine again, where the folder and the anchor are as it left them.
`testing/reproductions/old-disks/a-folder-left-on-its-old-machine-is-trusted.py` plays it.

The first machine and P have seen nothing of the second life. So to them this run is the same as one in which X was only killed for that long, and that must need no operator. The write could be prevented only by refusing the operator's word for a moved folder, and then a
move beside a dead replica would end the range for good.

It could also happen with no operator's word, when a later replica had taken the place of P. The argument does not cover that, and it [has been mended](left-folder-meets-a-later-replica.md).

**What was tried.** An anchor that lapses when it has not been written for some time was built, and run against the reproduction and against its twin, in which X is only killed for seven seconds. With a lapse of 5 s the write was kept, but after the mere kill
every range waited for an operator. With 60 s the kill cost nothing, and the write was lost. No time serves both, as the proof says, so the lapse was taken out again. A trace of the copying, such as the files' times of access, was rejected unbuilt:
a snapshot of the device leaves none, and a backup of a killed node's folder would leave one.

The runbook and `tessera node trust` say to delete the old folder first. The range also halts when A returns, as after any rollback that is found late.
