# An export that was killed while it appended was imported as whole

Status: fixed.

**Found by** a model's reading of [the fix for pipes](an-export-that-is-killed-in-a-pipe-is-imported-as-whole.md).

**How it showed.** `tessera export >> file` was killed within a write, at a page that ended with a line. `import` accepted the file, and so dropped the other rows.

**Cause.** A kill ends a write at any page. Other files were made longer first, so that zeros remained, but a write that appends would land behind those.

**A failed fix.** The export appended zeros, and wrote over them with `O_APPEND` turned off. An independent, model-run test showed that a kill left it off, on an open file that the export shared with its parent.
The resumed export then ended with 0, but with up to 168 kB of zeros in the file. That was worse, and the fix was undone.

**Fix.** Each piece claims its place in the file with zeros and a `{`, and is written there only once the next piece has its place. So the file has zeros from the first row until the last. An export that appends opens its file anew through `/proc`, and leaves the inherited one alone.
The same rule mends [exports side by side](exports-side-by-side-tear-each-others-rows.md).

**What the fix broke at first.** An independent, model-run test found that claims of zeros alone were skipped by `jq`, which then took a stopped export for whole. And without `fallocate`, a claim set the file's length, which cut off the rows of other exports, at times unnoticed.
A `{` at the claim's end mended the second, since writing it can only make the file longer. It was meant to mend the first too, but its test only removed the zeros, and another such test found that `jq` 1.6 also skips what follows them.
So a claim now begins with a `{` as well. `jq` still misses a kill or a full disk that ends a write exactly between two lines, which `import` itself notices.

**Not taken.** A closing line would be taken for a row by programs that follow the manual of release 0.8.0, and `import` must take lines from other programs, which have none. So a file that is cut between two lines cannot be recognised.
Spaces that keep line ends off the pages' ends would give a resumed export another checksum.

**Cost.** Each appended byte is written to the page cache twice. A program that follows the growing file sees zeros.

**Still open.** A file that the export cannot open or overwrite, or one on a FUSE mount, is written in order, like a pipe. No write can then be kept from ending at a page, so the bug remains there.

**Tests.** `an_export_that_is_killed_within_a_write_to_a_file_is_refused` kills the export at each of 128 pages. `an_export_that_was_killed_is_resumed_in_the_same_open_file` resumes it.
`what_a_killed_export_leaves_in_a_file_is_refused_even_without_its_zeros` and `exports-cut-off-each-others-rows-without-fallocate.py` guard the `{`.
`an_export_that_is_killed_while_it_appends_to_a_file_that_it_cannot_open_is_refused` is expected to fail.
