# Exports prove that they are whole

Status: current.

**Problem.** An export was only rows, so one that ended with a whole line passed for all of it. Four fixes had tried to
keep a failed export from ending there:
[holding back each line's end](../bugs/an-import-takes-what-a-failed-export-has-left.md),
[cutting a full disk's file](../bugs/an-export-that-filled-its-disk-is-imported-as-whole.md),
[writing 4 KiB at a time to pipes](../bugs/an-export-that-is-killed-in-a-pipe-is-imported-as-whole.md), and
[claiming places in files with zeros](../bugs/an-export-that-is-killed-while-it-appends-is-imported-as-whole.md). That took
200 lines, two expected failures remained, and nothing could help a file that `head`, `scp` or a cut download had shortened.

**Decision.** A header says that a trailer will come, and the trailer has the count and the summed hash of the rows.
`import` and the mirror check them if either is there. All four mechanisms are deleted, and an export is one buffered
writer. The earlier notes rejected a closing line because it breaks programs that take each line for a row. It does, and
they fail loudly at the first line, which is better than a ledger that silently lacks its end.

## The form

| option | verdict |
|---|---|
| A trailer alone | A cut file then looks like a hand-written one, which must import. |
| Extra fields on the first and the last row | Old readers keep working, but an empty export has no row, and `grep` or `jq` would drop the mark with a row. |
| A hash of the bytes | It fails after `jq -c`, CRLF, `sort` or `cat`, which lose nothing. |
| A sum of hashes of what the rows mean | **Chosen.** Exports add up, in any order. |
| CRC-32 for each row | It is linear. If two rows swap values, both change by the same bits, and the sum stays with a chance of about (3/4)^32, or 1 in 10,000. |
| XXH3, as in the archive | Python's and Java's standard libraries lack it, and users' loaders must compute the hash. |
| SHA-256, cut to 128 bits | **Chosen.** It takes about a tenth of an export's CPU time. |

The names `export` and `export_end` sort before `key`, so a file that is sorted and then cut keeps both. Times are strings,
since `jq` 1.6 rounds large numbers. Rows without a version are not counted, so that some can be added to an export. The
header is flushed before the archive is read, so an export that fails early is missed among others.

**What still passes:** a file from which both lines were filtered, one of several joined files that is missing altogether,
and one that failed before it had chosen its time and so is empty. `--out` leaves no such file.

## Resuming

| option | verdict |
|---|---|
| The resumed part has a header and a trailer of its own | Nothing counts the first part, and each reader needs rules for the joints, which `sort` destroys. |
| Read the partial file for its sums | Parsing it takes about as long as reading a local archive, and a pipe has no file. |
| `--after` reads the earlier rows again, and prints the trailer of the whole | **Chosen.** The file is the same as if nothing had failed, and a wrong key, time or prefix shows. |

That has a price: a resumed export saves only the writing, and over a slow link to the bucket that is little. Exporting
by prefixes bounds what one failure costs.

## What it costs

The archive had 1.4 million rows of `bench transfer`, with their outcomes, and was on a local disk. Its export has 404 MB.
Each cell has the median and the slowest of five runs in seconds, with the builds in turn, on three cores of a busy machine.

| work | 0.9.0 | now |
|---|--:|--:|
| export to a file in memory | 1.29, 1.39 | 1.71, 2.10 |
| export to a pipe | 1.69, 1.84 | 1.86, 2.04 |
| the last tenth, with `--after` | 0.22, 0.31 | 1.42, 1.46 |
| import of the build's own export | 2.79, 3.17 | 2.92, 3.03 |
| import of 0.9.0's export | 2.98, 3.47 | 3.21, 3.51 |
| export of 100 rows | 0.022, 0.023 | 0.024, 0.025 |
| import of 100 rows | 0.030, 0.033 | 0.025, 0.035 |

The hash and the outcomes share the export's added time about equally.

**A failed try.** A quarter of the export's time goes into spelling and writing, so [a second thread](whole-exports.patch)
should have won the loss back. With batches of 128 KiB it gained nothing. With 2 MiB the median stayed at 1.71 s and the
slowest run fell to 1.81 s, for a quarter more CPU time. Exports of prefixes side by side use more cores better.

## Text that people write

`1000` is the base64 of three other bytes. No rule can tell which was meant: refusing digits would refuse one in 1,700
random values of three bytes. So text has fields of its own, and the first three rows are shown as they were read. Rows
under a header are not shown, since they are not in doubt and logs should not hold them.

Bytes become text by `encoding_rs_io`, which goes by the byte order mark alone, for `import`, `txn` and the config file.
Base64 is read by `data-encoding`'s MIME form, which skips line breaks.

A step's value is the rest of its line. So a lone CR, a line break within an argument, and a trailing comment each became
part of a balance. Stripping comments would as silently cut `invoice #42`, so a `#` beside a space is refused, and `\x23`
writes one. `#ff0000` and `a#b` stay values. Generated variants of a file of steps then showed that a NUL also joined a
value unseen, so control characters in such a file are refused too.
