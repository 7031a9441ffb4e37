# A paid id runs again after an import without a header, or with a changed time

Status: fixed in part. What is left has no fix.

**Found by** a model's review of the journal's stated limits.

**How it showed.** Rows with versions and no header were taken to end at the newest row. A later transaction that left none of those rows, such as a delete, could run again if its id
came from a fast clock. And a lowered time in a header or a trailer was in no hash, and had the same effect.

**Fix.** Such a file counts as cut when it was last written, or now if it is a pipe. An import believes no `outcomes_since` below its header's time, unless that is still to come.
From version 11, the trailer of an export without outcomes repeats the header's time, and the two must agree. Exports of version 10 may not change, so there a header without outcomes stays unchecked.

**An earlier wrong verdict.** To count the hour from the import [was rejected](../decisions/outcomes-in-imports.md), since a file of last month would stop writes. The file's own time answers that.

**Cost.** A cluster that is restored from old rows in a fresh file without a header takes no write for an hour, unless it is forced. Versions from before 2001 count as made up, and cost nothing.

**What has no fix.**

- Rows whose versions were removed are the same bytes as rows from another database. Only an hour without writes after every first import would cover them.
- `init --restore --force` asks for writes at once without the outcomes. A resent id from a fast clock and a new one then look alike, so one cannot be refused without the other.

**Tests.** `old_rows_in_a_new_file_without_a_header_let_no_id_run_that_was_ahead` and `a_changed_time_in_a_header_or_a_trailer_lets_no_paid_id_run_again` in `imports/paid_ids.rs`.
