# Who gets in, and where that is checked

Status: current.

**The problem.** Roles and key prefixes must hold on every call, a removed node must stay out, and TLS may cost the
benchmark 10% at most.

## Rights are in the certificate
The other way is a table of users in the system range. That allows revoking one user, but adds a second thing to
replicate and bootstrap, and `init` must be authorized before any table exists. With the rights in ordinary fields
(CN, OU, URI names), a connection is identified once, a request costs one prefix comparison for each key, and any
authority can issue them. The price was that one client could not be revoked, until the map got [a list](revoking-clients.md). Short lifetimes and replacing the authority
stand in for it, so both must also end connections that are open: each read compares one counter, and once a second
looks further.

## Removed nodes are remembered by name
- *By the certificate's fingerprint:* a node that renewed has several valid ones, and the map would know one.
- *By name and time of removal,* so that a newer certificate could reuse the name: certificates are backdated for
  skew, so the answer would hang on two clocks.
- *By name, for good* (chosen): no clock, and one string in the map for each removal. A returning machine needs a new
  name. A former self that lost its disk is not recorded, since its successor has the name. A name that is
  taken again while TLS is off is the one exception; see [Operators' slips](operators-slips.md).

Without TLS a removed node learns its fate from the map that its peers send back. Under TLS that would give it the
map whenever it asked, and the protocol adopts the news on a letter before it looks at the sender. So the check is in
the transport, and the answer is one byte.

## Files are polled
Reloading on SIGHUP needs someone to send it, which neither a Kubernetes secret nor a client library has. Reading three
small files once a second needs nothing, and copes with a copy that is half done.

## What it costs
Three nodes, 256 clients, uniform transfers, 4 s a run, on 16 cores that were badly oversubscribed by other work.

| | server CPU per transfer, plain | with TLS | transfers a second, plain | with TLS |
|---|---|---|---|---|
| one after the other | 157, 160, 166 µs | 176, 185, 179 µs | 9,346, 8,471, 7,972 | 7,221, 6,499, 7,993 |
| both at once, under the same noise | 173, 196, 187 µs | 168, 174, 189 µs | 9,304, 6,796, 10,219 | 10,356, 8,401, 9,675 |

The two rows disagree on the sign, so the noise is larger than the effect, and they do not settle the 10%. A profile of
the nodes with TLS says more: AES-GCM took 0.4% of the samples, and no function of rustls or of the access checks
more than 0.07%. Messages are batched before they are encrypted, so there are few records.

## What failed
- An open connection was cut when its certificate's last second began, while a new handshake was accepted until that
  second ended. Now the handshake's verifier decides both.
- The client reported a denied write as *unknown* if it had hedged it to a second node, because it gave up at the
  first denial with the other still open. It now waits for that one too.
- `node remove`, sent to the node being removed, ended that node before it could answer or log the result. Following
  the runbook showed it. The command now goes through another node.
