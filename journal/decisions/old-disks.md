# Old disks: recognise the copy, and halt when it is too late

Status: current.

**Problem.** An old disk beside an absent witness was a documented limit. An outside check showed what it does under load: hundreds of
wrong balances, a changed total, a healthy `status`, and once a panic. Recollection itself was to stay as it is.

**Recognising a copy.** The first idea was a marker file that records its own inode and time of birth. But `rsync` from a backup replaces only
the files that have changed, and the marker would not be one of them. The file that certainly differs is the journal's newest segment. So each
page holds a hash of its file's inode and time of birth, and a replay compares the newest page with the file in which it finds it. That costs 8 of
4,096 bytes. A replay writes a sealing page before the node can journal what it has found, so pages are marked as foreign until the first record follows.
A false alarm, as on a file system whose inodes change, costs only a wait for the other replicas.

**The operator's word goes to one node, not into the map.** In a cluster of three, the system range is waiting too.

**Found late.** We considered three places for the halt.

| where | why not |
|---|---|
| in the map | the system range may be among those in doubt |
| at the witness alone | it cannot tell whether the old disk has voted. Nearly always it has not, and nothing need halt |
| with the floors | chosen. They are already journaled, inherited by splits, merges and copies, and sent to every holder |

Only the rolled-back node knows in which ranges it went on without an answer, so it raises the halt, and keeps its disk until another holder has
that on its own. It remembers the last boot in which it did so, and compares that with the boot that the witness shows it to have lost. A first version would
have halted whenever the disk had *ever* gone on without someone, which a harmless restore with all peers up would have set off.

A halt is two timestamps, when it was raised and when it was lifted, so it needs no agreement. Two decisions for one attempt raise it to that attempt's time.
After an operator has had the range resume, contradictions about older attempts therefore do not halt it again.

**The deaf replica.** A peer that talks but does not echo was given sixteen times the usual patience. Lowering that factor to three would also have
made a merely busy peer count as quiet after 60 ms in place of 320, which is when a loaded cluster can least afford it. The extra patience is
capped at two seconds instead. In the simulator a commit beside a deaf replica came after 16.8 s, and now comes after 3.6 s; beside a dead one it is 1.6 s, as before.

Of twelve schedules with a rolled-back replica, the same two lose the write as before, and now halt when the witness returns. With strict restarts none does.
