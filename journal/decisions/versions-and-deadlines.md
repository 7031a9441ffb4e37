# Versions in outcomes, and a guard on the timestamp

Status: current.

## The problem

A trial of the guide's wallet had eight threads pay one merchant. 1,348 and 1,391 of 2,000 ledger rows stood in the wrong place, because rows were named by the
client's clock. Sorting by `Entry.version` put all in place, but the contract called versions opaque. And nothing could expire: a capture that came after its hold's end committed.

## Where the version comes from

We hoped that the outcome row's own version would do, which needs no new format. It does not: the store drops the versions of outcome rows. So from cluster
version 8 on, a committed outcome's value ends in its version. That takes about 16 bytes on top of 35, where the plain form would take 24. Older outcomes have none.

| way to the coordinator | cost | |
|---|---|---|
| in `Bar::Recorded` | 24 more bytes in every part, ruling and record in memory, for the sake of rare replays | not built |
| a new message for parts | 24 more bytes in every part that is sent, and two forms of the message | not built |
| first answer: the coordinator's own decision. Replay: the barred share's only result | nothing on the usual path | chosen |

The chosen way has one catch. After a recovery the parts can come before the decision, so the answer waits for it. If the recoverer's word was lost, the replicas had
forgotten the attempt by the coordinator's next resend, 450 ms later in a script, and a call that used to be answered ended as unknown. So the coordinator now asks the sender of such a part at once.
We first asked by sending the share again, and were wrong: a replica then repeats its vote. A prepare gets the decision.

Reads have no version, since a read of one key takes no timestamp.

## The guard

`before_unix_ms` is a step without a cell, so it leaves tallies and their windows alone. One range judges it, by the agreed timestamp, and its failure is an ordinary failed guard in that range's part.
It is in the digest, so a resend cannot extend it. A request with no key at all is judged by its coordinator's timestamp.

Below version 8 it is refused with OUT_OF_RANGE, which promises that this call applied nothing and says nothing of others. INVALID_ARGUMENT would be false, because it speaks for other calls,
and another node may have the newer map. On ABORTED clients would resend until their deadline. UNIMPLEMENTED reads best, but every existing client takes it for an unknown outcome.

## Statements

Every payment of the wallet must have a timestamp within ten seconds of its id's time. A scan in key order can then release a row once it has read ten seconds past that row's timestamp.
A client's clock that is ahead only makes its rows wait longer. The balance is read first, and rows above its version are left out, so pages that are read at different moments still add up to it.
The cost is reading ten seconds of a ledger more than is shown, which for a very busy merchant is many rows. Writing the balance into each row gave 50 payments a second in the trial, against 680.

`post` numbers a leg by the count of operations before it, so that a caller cannot forget to.

## What the longer rows broke

Two scripts. One searched a copy for a row of exactly 35 bytes. The other hid a source's floors by dropping whole envelopes, and with them pieces of the copy, each of which cost a resend.
With longer rows that copy no longer ended within the script's minute. The rule now spares envelopes with pieces.
