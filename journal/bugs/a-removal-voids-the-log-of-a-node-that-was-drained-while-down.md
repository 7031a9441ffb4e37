# A removal voided the log of a node that was drained while it was down

Status: fixed.

**Found by** an independent, model-run test of [the fix before it](a-removal-voids-the-logs-that-it-counted-on.md).

**How it showed.** Under TLS, with the bucket away, a node came back after its drain and reached only its two former fellows. Those died, and `node remove` let both go without `--force`, since the first node had every write. It then voided its log, and the archive had a gap, in three runs of three.

**Cause.** The check counted on the log of a node that was out of touch, and the removal itself made that node doubt the log.

**Fix.** Under TLS, the command counts on a node that has logs of former ranges only if that node can read the system range. A node that can is in touch, and has forgotten its reporters.

**Cost.** Each round of the check makes one more small read at every such node, and waits for those that are cut off. More removals need `--force` during a partition.

**What remains.** The removal of a node that has none of those writes counts on nobody, and can still make cut-off nodes void them. A link can also fail between the check and the removal.

**Test.** The script of this name, which CI plays.
