# Revoking an old name failed payments under the new one

Status: fixed.

An independent, model-run test of the promises found this in a build between `9552655c` and the next release, with
`revoking-an-old-name-fails-payments-under-the-new-one.py`.

## How it showed

An operator gave a busy application a new name and revoked the old one, as the manual says. Now and then, up to 40
payments of the Go or Rust client ended as `Rejected` or `Unknown`. Java's works alike, but did not show it.

## Cause

These clients show a new certificate only on new connections. A node answered PERMISSION_DENIED to the requests that it
read between the list's change and its cut of the connection, and clients take that as final.

## Fix

On a connection that was opened before the revocation, every call now gets UNAVAILABLE, which is what the cut means to a
client a moment later. The client connects again, and is denied only if it still shows the old name. The rule is in the
one check that nodes and feed servers share, so no client had to change.

## Cost

A client with no new name learns of those few requests only that their outcome is unknown, as of all that meet the cut.

## Test

`only_a_connection_that_came_revoked_is_refused_for_good`, in the server's `caller.rs`. The script must win a race.
