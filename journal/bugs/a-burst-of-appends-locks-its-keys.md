# A burst of appends locks its keys for many minutes

Status: fixed.

An independent, model-run stress test found this. Each of three nodes of 1 GiB was sent 500 transactions that appended a
byte to three values of 1 MB. Nearly all ended as "unknown", and the keys could not be read for many minutes, while the
processors and disks were idle.

## Cause

The burst had all its votes before any row was loaded, so each replica owed 4.5 GB of writes. And it wrote them at a few
a second. Heavy attempts are slowed down while computed writes lie in the records, and those were forgotten only in the
rounds of floors, which a long backlog makes rare. An attempt that one range had applied also stayed there until the
pause let its other ranges follow.

## Fix

- A range counts the real sizes of the values that its voted appends will write, and refuses further ones beyond 64 MiB
  (`flow/admission/appends.rs`). While it has over 64 unfinished attempts, an append's vote waits for its rows.
- A replica reports a floor as soon as the computed writes that it has finished outweigh its unfinished records.
- An attempt that another range has applied skips the pause, while the records are within the node's account.

The reproduction's burst now ends with about 1,450 refusals and no unknown outcome, and its keys can be read at once.

## A fix that was not enough

With the last two steps alone the backlog took 61 s, and the processors were busy throughout. Only a refusal makes that
independent of the machine. Those steps stay, because a burst over many ranges
[gets more](a-burst-of-appends-over-32-ranges-locks-its-keys-for-a-minute.md).

## Cost

A burst of appends to large values is mostly refused as overload. Ranges choose on their own, so an attempt over several
of them may be refused although each takes others. In a crowded range, an append that travels alone has its vote only
after its rows are read, and is not seconded by a forecast. No format has changed.

## Tests

`a-burst-of-appends-locks-its-keys-for-many-minutes.py`. In `schedules/weight.rs`, `a_burst_of_appends_is_refused…` and
`a_backlog_of_heavy_attempts…`, with the mutants `appends-room`, `appends-sizes`, `weight-floors` and `weight-finish`.
