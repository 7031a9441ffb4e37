# After a short outage the archive fell behind for ever

Status: fixed.

An independent, model-run test of backups and the feed found it, with `after-a-short-outage-the-archive-falls-behind-for-ever.py`.

## How it showed

Writes filled half of the link to the bucket. After an outage of ten seconds the link stayed full, and the lag grew for as long as the load lasted.

## Cause

A holder stepped in once it had not heard of a finished upload for a tick and a half. An upload of a backlog takes longer, so all three shipped the same writes. Each upload then took three times as long, and none was ever heard of in time again.

## Fix

A holder that hears of an upload notes how far that leaves the archive behind its own mark, and waits for twice that much longer, up to a minute. A link that can keep up at all ships a backlog in less time than it took to write.

## What was tried or weighed first

A shipper could say that it is at work. But one whose mount hangs would say so too, and it would take a new message.

## Cost

If a shipper's requests begin to hang while it is behind, the others step in later, by twice the backlog or a minute. One that dies or falls behind its range is replaced as soon as before.

## Test

`one_holder_ships_a_backlog_whose_uploads_take_several_ticks`, in the simulator's scripts.
