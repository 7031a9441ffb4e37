# The last copies were given up while the upgraded node was down

Status: fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One node was upgraded, and three of release 0.8.0 were drained with unshipped writes. While the upgraded node restarted, `node remove` and `node disown` succeeded, and the archive had a lasting gap. `backup stop` had the same mistake.

**Cause.** [The first fix](a-leaver-of-the-last-release-is-removed-with-its-unshipped-writes.md) let these commands through if no newer node could look for the writes. It took a node that did not answer for an old one.

**Fix.** They pass only if every other member answers, and is old. A disowning then warns, as a removal does.

**Cost.** A silent member's release is not known. So in a cluster that is all of 0.8.0, a newer command needs `--force` to stop the backup while a member is down, or to give up one member while another is down.

**Test.** The script of this name, also with `STORY=disown` and `STORY=stop`. In CI a relay stands in for the old nodes.
