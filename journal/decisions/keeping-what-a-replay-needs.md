# Keeping what a replay needs until the journal is trimmed

Status: current.

**Problem.** [A manifest whose end is read as zeros](../bugs/manifest-ends-in-zeros.md) undoes a flush, and looks like a crash for as long as the journal can replay what followed. But the flush had released
the staged copy that the replay needed. Originals were dropped as soon as their rows had been taken back.

**Choice.** Both now stay until the journal durably starts beyond them. An empty file marks a copy as installed, since a start that does not replay the install would take it for a leftover.
Keeping the unnamed tables after every crash was the other option, and would have burdened each ordinary start.

An idle node might never trim, and would keep every copy that it ever took. So a checkpoint begins ten seconds after the first install since the last one. That replaces the rule that counted installed bytes towards a drain.

**Room.** A staged table is a second link to a live one, so it costs room only once a compaction or a move has dropped that. These are the bytes of staged files with one link, on all of four nodes, sampled each second.
There were 200,000 accounts in four ranges, 1,000 transfers a second and a move a second for 20 s, in one run each.

| | most | 10 s after the last move | 20 s after |
|---|--:|--:|--:|
| `83d66be6` | 40 MB | 40 MB | 40 MB |
| now | 20 MB | 0 | 0 |

I had expected a cost, but small copies used to wait for a full write buffer. A copy larger than that buffer used to go at once, and now stays for about twelve seconds. That was not measured.
Originals that were taken back stay until the next checkpoint or start, or until the disk is short.

**What failed.** The mark was first called `installed`, as is a folder that taking a copy back makes in the same place, so no copy could be taken back.
And originals that stayed gave a wrong row back again after its repair, which now drops them first. Older tests found both.
