# Catching up with the archive could overload a node

Status: fixed.

The documents listed it as a known issue. [Shipping rests](../decisions/yielding-cores.md) on crowded cores, but did not while the change log was over half full.
After a long outage it then shipped up to 4 GiB at full speed.

**Cause.** A long log was taken for one that is about to drop writes. But one that shrinks is in no danger.

**Fix.** Shipping also rests while the log is no longer than when the catching up began, and at most 95% full.

**Cost.** On crowded cores a long log stays long for longer, so a second outage finds less room. A full log still ships its first twentieth at full speed, and so does one that grows.
The run with an outage of five minutes under load was not repeated.

**Test.** `a_long_log_allows_rests_while_it_shrinks_and_has_room`, in `shipping/yielding.rs`. It tests the rule, and not the latency.
