# A power cut after `tessera cert` left a new key beside the old certificate

Status: fixed.

An independent, model-run test of power cuts found this. A second after a renewal had exited with 0, a cut left a key
and a certificate that did not fit, and the node could not start.

## Cause

Each file was synced and renamed, but the folder was never synced. One file's sync happened to make the renames before
it durable, and nothing did so for the last.

## Fix

`tessera_durable::write_together` syncs all drafts first, then renames them, and then syncs the folder. New folders are
synced into their parents. So a full disk no longer leaves half a renewal either.

## Cost

A few more syncs. A cut between two of the renames, before the command has ended, can still leave files that do not fit.
Running the command again mends that.

## Test

`durable_files::certificates_are_durable_when_the_command_ends`, and `no_file_is_replaced_unless_all_can_be` in the
crate.
