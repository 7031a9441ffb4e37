# A distant operator could neither confirm nor stop a backup

Status: fixed.

An independent, model-run test of the operator's tools found it, with `a-distant-operator-can-neither-confirm-nor-stop-a-backup.py`.
Under TLS at a round trip of 280 ms, `backup now` waited for ever, and `backup stop` claimed that writes were lacking.

**Cause.** A command gave each node 750 ms for its report, and a new connection takes three round trips.

**Fix.** Every command adds twice the time of its first call to that limit, up to five seconds in all. That alone failed the script, whose first address is near.
So if no node reports in time, the command asks again with five seconds, and keeps that limit if it helps.

**Cost.** After a slow first call, a command waits longer for nodes that are silent.

**Test.** The script.
