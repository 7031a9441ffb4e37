# One rule for giving up a disk

Status: current.

**Problem.** Three paths took a vote away from a range, each with its own test or none. A node on an empty folder replaced
its namesake at once, so two wrong `data-dir` settings in a rolling restart ended a range for good. `tessera check` looked at
the autopilot's health flags, which are seconds old and absent when the autopilot is off. A drain shrank the system range by the
planner's guess of who was down, and that guess says "up" of any node that it has not probed for a second.

**Options.** None of this was a matter of measurement.

1. *Apply the test of `check` to the other two paths.* That is the smallest change, and it cures the rolling restart, because the map shows
   the first node's disk as lost. It does not cure an empty folder beside a node that died a moment ago, of which the map shows nothing.
2. *Never give a disk up.* The old member would stay present while its successor was filled, and would speak again if its folder came back. No
   test of liveness is needed, which is attractive. But two members would share an address, either could be the other's heir, and peers would have
   to go on remembering a disk that had been proved old, lest it be put back. That adds states to R14, where every addition so far has hidden a lost write.
3. *Count only replicas that have just answered.* The writer of the change asks the other replicas, and one function of the map decides.

We chose the third. At first an echo was to be the answer. That would have let a node on an empty folder replace the only witness of a copied
disk, which answers probes while it waits for that very witness. So the answer names the spans in which the node is not vouched for or has no rows.

**What it costs.** A node whose disk really is gone is not refilled while any of its fellow replicas is down, not even for its other ranges. The
autopilot still replaces its replicas after `repair-after`, and `tessera node disown --force` goes past the rule.

**What is left.** If a second disk dies while the first node is being refilled on a wrong folder, the first node's own folder is needed again. A form of the second option [was added for that](../bugs/wrong-folder-and-one-dead-disk.md).

**Readiness.** `/readyz` is what a rolling restart waits for, so it now fails while the node is being refilled, though the node takes requests.
