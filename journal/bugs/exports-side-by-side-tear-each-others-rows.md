# Exports side by side tore each other's rows

Status: fixed.

**Found by** an independent, model-run test of the backups.

**How it showed.** Four exports of different prefixes wrote to one file at once, under `xargs -P4`. All ended with 0, about 30 of 20,000 rows were torn, and `import` refused the file. Release 0.8.0 left whole rows.

**Cause.** Each write ended within a line, so that `import` would refuse what a failed export leaves.

**Fix.** Writes to a file have whole lines again, and [zeros mark what is unfinished](an-export-that-is-killed-while-it-appends-is-imported-as-whole.md). That holds for `>` and `>>`.

**Not taken.** A lock for the whole export would have had them run in turn, and would hang under a parent that has locked the file.

**Still open.** A file that can only be written in order is still torn, as a pipe always was. `import` refuses that.
A stopped export's claim has no line break, so it shares a line with the next row of another export. An independent, model-run test dropped that line to resume, and so lost the row. `import` now says that such a file must not be mended.
A line break in the claim would have left a lone export with bad whole lines, and broken the manual's way to resume it.

**Tests.** `exports_that_write_to_one_file_at_once_leave_all_their_lines` and `an_export_that_is_killed_is_not_made_good_by_others_that_share_its_file`. `the_unfinished_line_of_a_killed_export_can_be_dropped_from_a_shared_file` is expected to fail.
