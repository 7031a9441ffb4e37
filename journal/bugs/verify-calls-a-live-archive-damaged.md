# `verify` called a sound, live archive damaged

Status: fixed.

An independent, model-run test of the backups and the feed found it, with `verify-calls-a-sound-live-archive-damaged.py`.
Objects were "missing" that the nodes had only joined. Other tests saw it fail beside a prune, and report gaps that later
closed.

**Cause.** It took listings of different moments for one state. It read a period again only once, and from its start, so
over a slow link it met the next deletion.

**Fix.** Every reader goes on for as long as yet another object has gone, and `verify` then reads only what is new. What
it finds absent is a problem only if a second look, from its checkpoint, misses the same.

**Cost.** An archive with a real gap has its heads read twice. After five looks that differ, the last is reported.

**Test.** `live.rs` among the archive's tests.
