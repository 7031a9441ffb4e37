# The mirror loaded a failed export, and lacked its rows for ever

Status: fixed.

An independent, model-run test of the operator's tools found this, with
`the-mirror-loads-a-failed-export-and-lacks-its-rows-for-ever.py`. An export failed and left an empty file.
`mirror.py load` took it, and the follower kept up with wrong totals.

**Cause.** The mistake that [`import` had](an-import-takes-what-a-failed-export-has-left.md): a file without rows
passed for the export of an empty cluster. One that ends within a line was already refused.

**Fix.** `load` refuses a file without rows, and leaves the tables as they were.

**Cost.** The mirror of a cluster or a prefix that really is empty needs `--allow-empty`. Two older scripts, which
begin with an empty cluster, now give it.

**Test.** `test_what_a_failed_export_leaves_is_not_loaded`, in `test_mirror.py`.
