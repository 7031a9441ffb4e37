# The shape of the Python client

Status: current.

**Problem.** It must be as safe as the Rust client, and choose the same coordinators, since transactions on one
key that meet at one node keep to the fast path. Nothing here was chosen by measurement.

- *Not tried:* binding the Rust client. There would be one set of rules, but `pip install` would need a Rust
  toolchain or a wheel for each platform.
- *Not tried:* the streaming call. It needs a thread for each node, and a handover between threads for each request.
- *Chosen:* unary calls, raced on the caller's own thread, unless that is [the main thread](../bugs/python-alarm.md). The rules are the Rust client's in a smaller form:
  failover from a quiet node is free, other resends come from a budget, and a shunned node must pass real reads.

**Where it differs.** gRPC does not tell a connection that was never made from one that broke, so a write that
met only dead nodes ends as `Unknown` where Rust can say `NotApplied`. That errs on the safe side. A probe reads
beside the caller's own key, so a certificate with key prefixes allows it.

**A mistake.** A call at first ended on its first rejection. If it had been hedged, its other sending was still
open, and a plain "permission denied" became `Unknown`. It now waits up to a second for the others.

**The messages are generated at each build**, from `proto/`, so no generated code is kept that could drift. The
package can therefore be built only from a whole checkout, or installed from a wheel that was.
