# Serving the change feed

Status: current.

## The problem

The feed was a command that prints lines. An application needed the bucket's keys, which show every row, and a pipe that it had to restart by hand.

## Decisions

The options in the last column were rejected by reasoning, and not built.

| decision | why | instead of |
|---|---|---|
| The consumer keeps the cursor, and a server keeps nothing | Exactly once needs the cursor in the consumer's own transaction anyway. Any server can then take over | Consumer groups, which need leases and somewhere to keep them |
| Clients hand over batches | A consumer commits once for each, and they grow as it falls behind. An empty one still moves the cursor, so a quiet prefix is not pruned from under it | One transaction at a time, and a second kind of event for resolved times |
| The call's task sends a heartbeat while the reader is blocked | A request to a bucket may take ten seconds, and clients must tell that from a dead server in five | Pings, which Go and Java send at most every ten seconds. Python does use them, since its blocking stream has no timeout for one message |
| A role `feed` | Clients take only a node's certificate from a server, and with that one the feed's machine could join the cluster and write. Clients accept a node's too | No new role |
| A feed that is wider than the certificate is refused | A mirror that was silently narrowed looks whole. A request can name several prefixes, so that transactions stay whole across them | Narrowing |
| The id is left out where the certificate lacks its home key | The id would show that key | |
| Callers come in by the node's `Ingress`, and then go to hyper and tonic | The handshakes, their budget and the audit log are written once. The node's own gRPC layer needs a node | tonic's server with a second accept loop |
| A thread and a reader for each call, 64 for each certificate | No consumer waits for another, and there is one way through the code | One reader at the tip for all, with private ones for those behind |
| The operator acknowledges a resumption, at the server | Consumers would be written to pass it blindly | A field in the request |

## Figures

902,000 transfers of `tessera bench`, 312 MB of slices in a folder, on three cores of a host whose load was about 60. These are single runs.

| consumer | seconds | transactions a second |
|---|--:|--:|
| all, only parsed | 3.5 | 258,000 |
| one part of eight | 1.7 | 530,000 passed, 66,000 delivered |
| one part of four, through Python's `Feed` | 3.3 | 68,000 delivered |

So one reader keeps up with 150,000 transfers a second, and Python needs at least three parts for that. With five nodes at 4,000 a second on the same cores, a consumer was 1.7 s behind at the median and 2.2 s at p99.

The command spent 15% of its time in escaping strings that never need it, and more in building them. It now spells a line into one buffer, with the same bytes:
4.2, 2.9 and 3.4 s became 1.7, 1.5 and 1.8 s, in alternate runs. The new build also had the buffers of [archive-readers.md](archive-readers.md), which by themselves took a tenth of a second off `verify` there.

## What went wrong

- A folder that is not mounted lists as empty. A consumer that reconnected then would have been told that the archive has no base, and to begin again from an export.
  `Archive::follow` now looks for the label first, and the conformance suite takes the folder away.
- The mirror's test first counted a kill once the part had advanced, which a second follower of that part could cause while the victim was still starting. It now waits for the victim's own connection.

Three broken mirrors each failed that test: one that does not compare the stored cursor (2,644 transactions counted for 2,484), one that ignores versions, and one that stores the cursor in a transaction of its own.

## What is open

- N consumers read the archive N times. With 600 nodes that is 1,200 requests a second for each. A shared reader at the tip is the cure, once someone needs more than a handful.
- The feed cannot tell late slices from lost ones, so at a gap it waits, and says for what.
- A server knows nothing of the map but [the revoked names](revoking-clients.md), which it reads from the archive.
- The server has run only on folders.
