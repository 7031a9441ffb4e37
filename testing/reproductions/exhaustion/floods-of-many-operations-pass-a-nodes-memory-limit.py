#!/usr/bin/env python3
"""Three nodes see a memory limit of 1 GiB (MEMORY, in MiB). For ten seconds they are flooded with one shape of request that has
many operations, long keys or busy keys, and so on for each shape.

What must happen: the excess is refused or paced, and no node passes its limit (promise 11).
"""

from floods import judge

FLOODS = [
    *["put", "sameget", "deletes", "tiny", "gets", "guards", "fewguards", "fewadds", "scans"],
    *["hotadds", "hotfew", "extremes", "longhome", "longkeys", "longgets", "longscans"],
]

judge(FLOODS, lambda _: None)
