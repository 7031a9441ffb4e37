# A file system in memory for each stage of the tests

Status: current.

**The problem.** Two of four full runs failed on tests that pass alone. In the last, `node drain` said "no node that is up can take the range". A node
whose disk has under a tenth free takes no range, and all stages shared one disk with the builds. An independent, model-run test made twelve tests fail: four
with 9% free, six with crowded cores or with syncs that another writer had stalled, one at a whole minute, and one by a stray line from a JVM.

| option | why it lost or won |
|---|---|
| Pass `--disk-quota` in both harnesses | The tests would no longer run with the defaults, and syncs would still wait for each other. |
| An ext4 image for each stage, allocated on the disk | The machine has 53 to 80 GB free and the builds take 16, which is too little for a dozen images. Their syncs still pass through one journal. |
| `TMPDIR` on tmpfs | It has no block device, no page cache of its own and other rules for direct writes, so the nodes would run other code. |
| Repeat a test that has failed | That hides a rare stall. |
| **A sparse ext4 image of 64 GiB in memory** | The nodes see a real ext4, nothing else can fill it, and a sync waits for nobody. Making one takes a fraction of a second. |

With less than 60 GiB of memory free, or without root, the stages share `TMPDIR`, and the run refuses to start unless that has room.

**What it costs.** Syncs are quicker than a real disk's, so a race that needs a slow one is less likely to show by chance. The tests that are about slow disks
make their own, and the harness injects them.

**Cores.** The tests of the commands that flood their nodes, or need them to have spare time, ran among eleven others on twelve cores. They now run one at a time on six.

**Tests that were wrong.**

| test | wrong assumption | now |
|---|---|---|
| `lost_slices_…` | No period ends, and so no joined copy of the lost slice appears. | It also deletes every object that has the write. |
| `Dev::refuses`, and four tests of the first epoch | No node flags itself as slow. | They allow one epoch for each flag that has changed, and no other. |
| The staging of a disowned replica | The peers answer within a second. | It asks until the disowning is accepted. |
| `a_node_that_cannot_log_…` | A write that commits shows that n1 serves. | It waits for all four nodes. |
| The conformance drivers | A JVM prints only answers. | It keeps no performance data, and a stray line fails the call at once. |
