# A second reading of the tests that exports and pairs changed

Status: a record of the builds that it names.

[Whole exports](../decisions/whole-exports.md) and [moves of pairs](../decisions/three-replicas-to-five.md) altered or deleted existing tests. A model
that had written neither change read each difference, and asked what the old test would have caught that the new one does not.

## Weaker, and now restored

| test | what was lost | what was done |
|---|---|---|
| Four scripts of the system range's growth in `half_connected.rs` | With pairs, the range never has four replicas, which is the state that they are about. Three of them had not even been edited. The mutants `bug-system-range-stays-even`, `bug-regrowth`, `bug-two-sizes` and `bug-system-range-stays-small` all passed their named tests. | Each runs at the previous version too, and each mutant fails it again. |
| All that read exports through `row_lines` or `rows_in` | They used to parse or compare every line. The filter dropped any line that was no row, so junk or a missing trailer passed. | The filter checks the other lines, and the trailer's counts. |
| `an_export_leaves_its_file_ready_for_the_next_writer` | It was deleted with the shared files, but writers in turn are still allowed. | It is back. |
| `exports_that_write_to_one_file_at_once_leave_all_their_lines`, and the story `exports-cut-off-each-others-rows-without-fallocate.py` | Their promise was withdrawn, and nothing checked what becomes of a script that still relies on it. | A test demands that such a file is imported whole or refused. |

The first row shows that a test can go slack without being touched. When version 9 goes, those scripts need another way to
four replicas, or the rules that they guard can go too.

## As strict, or stricter

| test | verdict |
|---|---|
| Exports that are killed in a pipe, within a write, or beside another | They have the same sizes and kills. The one that was an expected failure must now pass, and a new one cuts at every byte. |
| The two on zeros in a killed export's file | No export writes zeros now. Dropping the torn line is tried in `an_export_is_not_made_good_by_another_that_follows_it`. |
| A file that cannot grow past a line's end | It tries every line's end, and tried only the first. |
| A resumed export | It must equal an unbroken one byte for byte. |
| A line that is too long, now of 8 MiB | The limit rose for escaped text, and the line is still just beyond it. |
| A quiet cluster's ids | The resend must be replayed with the rows unchanged, which is more than being refused. |
| Rows from clocks that were ahead, now with `--force` | The behaviour changed on purpose. The refusal without it has only a unit test, in `expiry.rs`. |
| A slow clock at the import | It runs with and without `--force`. |
| The mirror's failed exports | Six kinds of cut file are tried where there were two. |
| Nine stories and helpers that skip lines without a key, or drop `--allow-empty` | Their counts and verdicts are the same. |
| The map's test cluster | It checks the caps and the health of each learner, and counts a pair as two moves. The way through four has a test of its own. |
| `vital_sites` for `vital_zone` | It also judges moving ranges and regions. |
| The simulator's excuse for few zones | It has grown only for maps with regions, which no earlier seed had. |
| Five mutants whose quotes changed | They break the same conditions. |

An unrelated change was read too. `a_word_for_a_folder_that_is_then_set_aside_does_not_trust_another` now awaits either alarm,
since a race decides which comes. Both refusals are still asserted, and the first shows that the node waits. So it is as
strict for its promise. It no longer shows that this start counts as a copy, but the first test of that file shows the like.

## Clients near their nodes

The script that showed payments going through a far region was run in three forms, each with 150 payments and the same bound.

| form | slow payments | slowest |
|---|--:|--:|
| unchanged, with regions named as plain zones | 24 | 288 ms |
| the client is given `region="a"`, as the script's header allows | 0 | 59 ms |
| the nodes have regions, and the far one is listed first | 0 | 56 ms |

Both copies are as strict. The last is the harder, since the client must find its region. The first still fails, so a cluster
gains nothing until its nodes or its clients are told of regions.

## What else was tried

Three runs of about three minutes on nine processes went from three replicas to five and back, under audited transfers and a backup.
One learner was held while the other was wiped, killed, restarted, paused, drained or disowned, or the move was cancelled or
the setting flipped. Leavers and stayers were killed on the way down. No range was seen with four replicas, the audits and
`check` passed, and the archive equalled the cluster. The same held beside nodes of 0.9.0, with `finalize` in mid-growth,
though ranges there pass through four.
