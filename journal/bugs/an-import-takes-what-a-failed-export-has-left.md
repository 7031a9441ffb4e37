# An import took what a failed export had left

Status: fixed.

An independent, model-run test of the manual, and of other stores' incidents found it, with `cases.py`. The archive went
away during `export | import -`, and the import made a sound archive of the first rows. It took an empty file too.

**Cause.** A failed export ended with a whole line, as a finished one does.

**Fix.** An export writes the end of a line only with the next row, or after the last, so a failed or killed one ends
within a line, and an import refuses that and a file without rows.

**Not taken.** A closing line with a count. Programs that follow the manual take every line for a row.

**Cost.** An empty cluster's export cannot be imported. A file that something else has cut exactly between two lines
still passes.

**Test.** `imports::what_a_failed_export_leaves_is_not_imported`.
