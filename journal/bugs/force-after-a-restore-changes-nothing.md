# A restore that refuses writes reported plain success, and `--force` then changed nothing

Status: fixed.

**Found** by following the command's own advice on real processes. An export with `--prefix` was imported and restored.
`init --restore` warned on stderr, a tenth of a second before it founded the cluster, that it would take no write for an
hour: "To write sooner, restore with --force". Its result said only "founded cluster", and its JSON had no warning. The
same command with `--force` then exited with 0, and every write was still refused. `--dry-run` could not be given with
`--restore`, so whoever had not run the import could not find out beforehand.

**Cause.** A second `init --restore` only checks that the cluster began with the same cut. Expiry is fixed at the founding.

| option | verdict |
|---|---|
| Refuse such a restore unless a further flag accepts the wait | It is the surest way to be heard. But it stops scripts that restore only to read, and `import` already warns. |
| Let `--force` turn expiry back in a running cluster | Nodes rely on the horizon never moving back. |
| Say it in the result, allow `--dry-run`, and refuse a late `--force` with the way out | **Chosen.** |

The dry run reads the bases' horizons and stores no plan. It also gives a restore the warnings about zones and regions.

**Test.** `a_wait_for_writes_is_told_beforehand_…` in `imports/paid_ids.rs`.
