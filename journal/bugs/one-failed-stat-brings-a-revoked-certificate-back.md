# One failed `stat` brought a revoked certificate back

Status: fixed.

An independent, model-run test of the code against its libraries and services found this in `9552655c`, with
`one-failed-stat-brings-a-revoked-certificate-back.py`.

## How it showed

During a restore, one `stat` of the newest note of the settings failed. The restore took the note before, and a revoked
certificate worked again.

## Cause

The library that listed folders dropped any entry whose `stat` failed.

## Fix

[A listing now fails on any error](one-failed-read-makes-a-restore-drop-all-later-payments.md).

## Cost

None beyond that fix's.

## Test

That fix's tests, and the script.
