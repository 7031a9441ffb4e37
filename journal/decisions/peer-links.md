# Links between nodes: receipts, and dropping the oldest

Status: current.

**Problem.** A link must keep order and cost little, and a peer that is frozen, cut off or rebooted
must cost neither memory nor minutes. TCP alone does not do that: it retries a silent peer for about
a quarter of an hour, and the kernel of a frozen process goes on acknowledging. Heartbeats are ruled
out, since twenty of them every 100 ms took ten cores at 1,000 nodes before this project began.

**Noticing a dead link.** These were reasoned about, not measured.

- `TCP_USER_TIMEOUT` and keepalive need no code, but only Linux has the first, a frozen peer shows
  only once its buffers are full, and any proxy on the way answers for a peer that is gone.
- A probe in the stream, echoed when it is reached, also measures the backlog. But on a slow link it
  waits behind megabytes in the kernel, so a link that works would be reset again and again.
- **Chosen: receipts.** The receiver sends one byte half a second after it has read anything, and a
  sender that is owed one for three seconds hangs up. It shows progress at any speed, needs no timer
  on an idle link, and works the same under TLS.

**What to drop.** Each peer's queue is bounded in bytes and in age, and loses its *oldest* envelopes.
Dropping the newest would keep a slow link for ever as far behind as the queue is long. The price is
that whoever streams in bulk must keep less than three seconds of the link's capacity in flight.
Hanging up resets the connection, so that the kernel does not deliver its backlog later.

**One direction for each connection.** Two nodes that talk hold two connections. Sharing one would
need a rule for when both dial at once, and an identity in the greeting, which a candidate lacks.

**After a reset.** At first a new connection began with new letters, and the protocol repaired the rest. On links that break
several times a second that was not enough ([overload.md](overload.md)). A sender now keeps the last half second or more of what
it wrote, up to about a megabyte, and begins the next connection with it. Receipts that count bytes would repeat less, but such a
connection rarely lives until its first receipt, and letters are numbered anyway.
