# A name that is revoked during an outage keeps the feed, and returns with a restore

Status: fixed.

**Who found it.** An independent, model-run test of a month's end under TLS, on `ec2cf762`.

**How it showed.** Two of six nodes were dead, so some ranges had no majority. `cert revoke` exited with 0, and the nodes refused the name.
Forty-five seconds later the feed's server still gave it every payment, and a cluster that was restored from that archive committed its write.

**Cause.** The list of revoked names reached the archive only beside a slice. A payment in doubt holds back the slices of the healthy
ranges too, so nothing was shipped. The same held for removed nodes and for every setting.

**Fix.** Each node has a thread that looks at its map once a second, and stores the note whenever its content has changed, and once after
a start. It tries until it succeeds. The check beside a slice stays, since that is what stops a node that has missed a removal.

**What failed.** The first test left one replica of the range alive, and passed without the fix, probably since a last slice carried the note.
The test now kills all holders of the only data range, while the system range lives.

**Cost.** One more thread for each node, and three requests to the archive when it starts or a setting changes. A revocation is still lost if
the archive is unreachable from then until the cluster is lost.

**Test.** `revoked_clients::the_archive_learns_of_a_revocation_while_no_slice_is_shipped`.
