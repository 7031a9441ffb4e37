# Revoking a client, and a role for watching

Status: current.

**The problem.** A stolen client key could be shut out only by replacing the authority on every node and client. And the console needed an admin's certificate, so whoever
watched it could change every balance. Both showed when Tessera was tried as a wallet operator would use it.

The options in the last columns were rejected by reasoning, and not built.

## Revoking

| decision | why | instead of |
|---|---|---|
| By name | The operator knows the name from the audit log, and may no longer have the file. A client that has renewed has several valid certificates. The price is that the successor needs a new name | A fingerprint or serial number. Or a name and a time, which hangs on two clocks, as [access.md](access.md) says |
| The list is in the map | The map already reaches every node, is journaled, and catches a node up when it returns | A revocation list among each node's files, which is not one command, and misses a node that is down |
| A variant of its own in the header's encoding | A map without revocations keeps its bytes and its hash | A field in `V8`, which would have changed every map |
| A connection's verdict is fixed, and the connection is cut when it changes | A request costs nothing more, and no stream, tunnel or page needs a check of its own. An idle connection ends too | A look at the map for each request, or at each read, which leaves an idle stream and a feed running |
| A revoked client's handshake succeeds, and its calls are denied | It is told why. Its connections count as a stranger's, so they are evicted first | A failed handshake, which looks like an outage and is retried |
| The change names its author, and is refused if that name is or would be on the list | This is decided where the map is drafted, so two admins who revoke each other at once leave one | A check in the command, which loses that race |
| The feed's server reads the list from the archive's note of settings | Shippers already keep that note current, and a restore needs the list there anyway. The server still needs no cluster. It costs a listing and a read a second | Asking nodes, which needs their addresses and a rule for when none answers |

A mistyped name would be revoked with success. So the command refuses a node's name, a path, and a name that the authority's folder lacks, if that folder is at hand.

**What is left.** A node goes by its old map until the new one arrives. After a restart it takes no request before it has heard from peers, so that gap is short, but it is not closed.
Three threads of a revoked client called a node without a pause through eight such restarts. None of about 1,300 calls was answered.
Closing it would take a lease, or a check in the order of transactions. Every epoch repeats the list, which is why it holds only 16 KiB. A feed's server whose archive is no longer written learns nothing.

## Watching

| what | a watcher gets | why |
|---|---|---|
| the console, the metrics | all | Their only keys are the ranges' bounds, which every client has for routing |
| a node's report | no hot keys, and disputes without keys or ids | They say who is busy, and who pays whom |
| the map | no seals, no members' tokens, and no parent's hash | With a seal, a removed node's key could forge a map. The hash is a sum of quick digests, so it might give a seal away |
| stuck attempts, traces, comparisons | nothing | They are made of keys, and the last shows values |

The first plan was to give the role what a node's certificate may see. That would have handed out the seals. And `tessera explain` took a denial for silence, so it would have told a watcher that nothing is stuck.
