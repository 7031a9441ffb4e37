# An export that was killed while it appended was imported as whole

**Found by** a model's reading of [the fix for pipes](bug-an-export-that-is-killed-in-a-pipe-is-imported-as-whole.md).

**How it showed.** `tessera export >> file` was killed within a write, at a page that ended with a line. `import` accepted the file, and so dropped the other rows.

**Cause.** A kill ends a write at any page. Other files are made longer first, so that zeros remain, but a write that appends would land behind those.

**Fix.** The export appends zeros for each piece, and then writes the piece over them with `O_APPEND` turned off. Whatever others append keeps its place. Exports that share one open file, as under `xargs -P`, take turns by a record lock.

**Not taken.** A closing line would be taken for a row by programs that follow the manual. Spaces that keep line ends off the pages' ends would give a resumed export another checksum.

**Cost.** Each appended byte is written to the page cache twice. A program that follows the growing file can see zeros, as it could with `>`. A file that the kernel keeps append-only cannot be overwritten, and is written as before.

**Tests.** `an_export_that_is_killed_within_a_write_to_a_file_is_refused` kills the export at each of 128 pages. `exports_that_append_to_one_file_leave_all_their_lines` guards what appending did before.

## The fix was undone

**The bug is open again, and the fix's tests went with it.** An independent, model-run test showed that the fix cleared `O_APPEND` on an open file that it shared with its parent. An export that was killed left it so,
and the resumed one then ended with 0, but with up to 168 kB of zeros in the file, in three runs of three. That is worse, since the old bug at least shows in the exit code.
Overwriting through a file that is opened separately was not tried. The same test found that exports which append to one file at once tear rows, with or without the fix, because their pieces end within lines.
