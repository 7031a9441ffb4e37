# An export that fails before its header is not missed among others

Status: fixed in part. What is left has no fix.

**Found by** a model's review of [the stated limits of exports](../decisions/whole-exports.md).

**How it showed.** Several prefixes were exported into one file, and one export could not open the archive. It printed nothing, and the import took the rest for the whole.

**Cause.** The header has the export's time, which is known only once the archive has been read.

**Fix.** Such an export prints `{"export_failed":{}}`, unless its output is a terminal. The importers of every release refuse that line, and so does the mirror.

**What has no fix.** Picking rows and exporting some prefixes are both documented. A file from which both marker lines were filtered is byte for byte one of picked rows. A file that lacks one
of several exports, because that was never run or was killed before its first byte, is byte for byte that of someone who wanted only the others. No importer can tell them apart.

**Test.** `an_export_that_fails_before_its_header_is_missed_among_others` in `imports/whole.rs`.
