# The audit log leaves out keys of an admin's write

Status: fixed in part.

**Who found it.** An independent, model-run test of a month's end under TLS, on `ec2cf762`.

**How it showed.** An admin credited 40 accounts in one transaction, and the log named ten.

**Cause.** One limit of 512 characters served both the reasons of denials, which any caller can cause, and the words of admins' actions.
It also cut the key of a split, and a limit of 128 bytes cut the prefix of a purge.

**Fix.** A write's line has all its keys and its whole home key. An action's line has room for the longest key. Reasons keep their limit.

**The fix's own bug.** An independent, model-run test of the fix sent transactions of 1,000 keys. Their lines of 2 MB filled the log's queue of 1 MiB, and
another admin's writes and some denials got no line. Long lines now have 8 MiB of their own, and a write with over 1 KiB of keys is refused as overload while that is full.
A second such test paused the log's reader for a second, and lost lines of just under 32 KiB, which did not count as long. Those writes are now also refused once the short lines' room is half full.

**Cost.** A line can be as large as its request's keys, and an admin's bulk writes go no faster than the log.

**What stays open.** Beyond 1,000 writes a minute for one name and node, writes are only counted, so an admin can hide one behind a flood.
Two cures were weighed and not built. Refusing the further writes would stop every program that uses an admin's certificate, `tessera bench`
among them. Logging them all would write about 30 MB a second at the peak, and journald drops lines long before that. The feed has every write.

**Test.** `audit::an_admins_lines_have_every_key_whole`, and `long_lines_crowd_out_no_short_ones` in `tessera-server`. `audit::a_flood_of_writes_hides_none` is expected to fail.
