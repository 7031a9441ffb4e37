# Senseless flags made a node panic

Status: fixed.

**Found by** an independent, model-run test of upgrades and commands, with `a-disk-quota-of-zero-panics-a-node.py`.

**How it showed.** An operator gave `--disk-quota 0` to mean no limit. The node took the flag, and aborted as soon as it
was a member. Its supervisor would have restarted it for ever.

**Cause.** `fit_disk` gives the records a 24th of the quota, and `ease_burden` divides by that.

**The same mistake elsewhere.** We started clusters of `9552655c` with extreme values of the other sizes and timers.
`--quiet`, `--gossip` and `--request-timeout` of 500 billion years each panicked, where a timer was multiplied or added to
the time. Eleven timers of a century at once did no harm, and neither did a cache or a write buffer of 0. A cluster with
a block cache of 15 EiB logged no panic and did not answer within twelve seconds. We did not trace that.

**Fix.** `serve` refuses a quota under 16 MiB and any duration over a century, with code 2, before it touches its folder.
We did not let 0 mean no limit, since leaving the flag out already does, and a template that computes 0 has a mistake.

**Cost.** None for a node that could run. The smallest quota in our tests is 48 MiB.

**Test.** `flags_that_no_node_could_live_with_are_refused`, in `crates/tessera/tests/commands/operating.rs`.
