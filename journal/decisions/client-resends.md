# When the client sends again

Status: current.

**Problem.** A frozen node must cost its transactions about 60 ms, yet a cluster that is merely
overloaded must not be sent everything twice. From one request the two look the same: it is late.

**Telling them apart.** The client judges nodes, not only requests. A node that owes answers and has
given none for a third of the quiet time (30 ms plus the median wait) gets a probe; if it is still silent
at the end, all that waits on it goes to a node that is not silent. That is free, since it moves load
without adding any. Every other resend, a hedge for a late answer or a retry after a refusal, is paid from a
budget: a tenth of a resend for each verdict, 1,000 saved at most. The exception is one immediate retry
after ABORTED, UNAVAILABLE or a broken stream.

**A wrong guess.** At first, failover was free from any node that was *shunned*, also for being slow. In
the test where all three replicas answer after 3 s, the client shunned each in turn and passed its backlog
to the next: 141,414 sendings for 80,000 requests. With failover only from silent nodes, the same test
stays under its bound of 91,000.

**Another.** The budget also starved the recovery. After a surge on a real cluster, refused transfers
trickled through an idle cluster at 330 a second until they timed out, and held the places that new ones
needed. Now a retry that succeeds earns one and a half: retries multiply while most get through, and die
out when most do not.

**The probe is a read**, of an unused key in one of the node's ranges. A ping would be cheaper, but a
node that is cut off from its peers, or far behind them, answers pings promptly. A node that passes
probes and still fails real work sits out a time that doubles with each relapse.

**The median** sets the delays, not a high percentile: one slow node in six would raise a p95 to its own
level and so hide itself.

**No timers.** One sweep of the open requests every 5 ms finds what is due. Silence is counted in sweeps,
so a client that was itself paused blames no node. These rules are a state machine without sockets or a
clock, and its tests turn the clock by hand.

**Cost.** Against a server that answers at once and stores nothing, on a busy 32-core machine, `tessera
bench` sent 250,000 transfers a second on 3.1 cores, and 600,000 reads a second on 3.4. That includes drawing
accounts and keeping figures. The profile is flat; its largest entry is the Zipf draw, at 10%.
