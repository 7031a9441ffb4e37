#!/usr/bin/env python3
# An operator gives `--disk-quota 0`, meaning no limit. The flag is accepted, and the node aborts as soon as it is a member:
# "panicked at crates/protocol/src/flow/admission/weight.rs: attempt to divide by zero". The systemd unit restarts it for ever.
#
# Promises 37 (the reasons for which a node ends) and 36 (a bad argument gives code 2).
#
# Cause: `Options::fit_disk` (crates/node/src/headroom.rs) sets `record_bytes` to a 24th of the quota, and `ease_burden`
# divides by that. The reserve is 0 too, so the node does not count as out of room. Any quota under 24 bytes does it.
#
# A fix: refuse a quota that no node could live in.
#
# CONTROL=1 gives a quota of 1 GiB.
from fleet import CONTROL, found, until, verdict

*_, node = found("abc", "--ranges", 2)
node.stop()
node.flags = ["--disk-quota", "1GiB" if CONTROL else "0"]
node.start()
until(lambda: not node.runs, 15)
lines = node.log(1000).splitlines()
panic = [" ".join(lines[index : index + 2]) for index, line in enumerate(lines) if "panicked at" in line]
verdict(
    bool(panic) or node.process.poll() not in (None, 2, 78),
    f"the node's exit code is {node.process.poll()} {panic}",
)
