# A revocation before `backup now` and `backup stop` was missing from the restore

Status: fixed.

An independent, model-run test of the operator's tools found this. A name was revoked and a setting was changed, and then
both commands succeeded. The restored cluster had neither change.

## Cause

A node brought the archive's note of the settings up to date only just before it stored slices. The commands waited only
for rows, so on an idle cluster they could return before the next tick. An archive that had been emptied also lacked the
note for up to ten seconds, and a restore took that for an import, in which nobody is revoked.

## Fix

The node that looks for a cut in the archive first brings the note up to date, and the command asks only a node that has
the newest map. That covers `backup start`, `now` and `stop`.

Under TLS, both the command and the founders refuse an archive that has no note and is no import. Its rows can still be
had by an export and an import.

## Cost

Each of those commands takes one more listing and one more read. Under TLS, an archive whose note was deleted after its
cluster ended can no longer be restored with its outcomes. Nodes of the earlier release still store the note only with
their slices.

## Test

In `revoked_clients::without_a_map`, `a_confirmed_cut_comes_with_the_names_that_were_revoked_before_it` and
`an_archive_that_has_lost_its_revoked_names_is_restored_only_through_an_import`.
