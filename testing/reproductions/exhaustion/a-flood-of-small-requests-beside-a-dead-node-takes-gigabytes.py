#!/usr/bin/env python3
"""Three nodes see a memory limit of 1 GiB (MEMORY, in MiB), and have `--fence 30s`, so that they forget little. One is killed.
The others are sent puts of 50 bytes for 100 s, as fast as they take them.

What must happen: the excess is refused, and no node passes its limit (promise 11).
"""

from floods import judge

judge(["put -window 2000 -seconds 100"], lambda cluster: cluster.nodes[2].stop(), ["--fence", "30s"])
