#!/usr/bin/env python3
"""Before finalizing, an operator who cannot spare the cost runs `tessera settings --verify-all-writes false`. It exits with 0, and
shows the setting as false. After `upgrade finalize` the setting is true, and nothing has said so.

What must happen: exit code 0 means done (docs/promises.md, promise 14), and `tessera settings` changes the cluster's settings
(docs/operations.md, Settings). Refusing the flag at version 7, as its value `true` is refused, would also be right.

Cause: `run` in crates/tessera/src/settings.rs skips the change below version 8, and crates/map/src/version.rs begins that version with
the setting on.

CONTROL=1 gives the setting after finalizing.
"""

import json

from fleet import CONTROL, found, must, not_staged, say, tessera, verdict

found("abc", "--ranges", 1, "--cluster-version", 7)
if CONTROL:
    must("upgrade", "finalize")
code, words = tessera("settings", "--verify-all-writes", "false")
if code == 4:
    verdict(False, "the command refuses")
if code != 0:
    not_staged(words)
say(must("upgrade", "finalize"))
is_on = json.loads(must("settings", "--json").splitlines()[-1])["verify_all_writes"]
verdict(is_on, f"the operator turned verify-all-writes off, and it is {'on' if is_on else 'off'}")
