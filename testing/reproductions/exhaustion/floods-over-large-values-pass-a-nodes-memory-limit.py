#!/usr/bin/env python3
"""Three nodes see a memory limit of 1 GiB (MEMORY, in MiB), and hold 64 values of 1 MB. For ten seconds they are flooded with
one shape of request that reads, writes or scans those, and so on for each shape.

What must happen: the excess is refused or paced, and no node passes its limit (promise 11).
"""

from floods import judge, put_large_values

FLOODS = [
    *["big", "bigget", "bigguards", "bigguard", "bigadd", "bigappend", "scanall", "scanwrite"],
    "scanwrite -streams 30",
    "bigget,put -window 2000 -streams 10 -manner deaf",
    "scanwrite,big -streams 10 -manner vanish",
    "scanwrite,big,bigappend,bigget,tiny -streams 4 -timeout -1",
]

judge(FLOODS, put_large_values)
