# One caller could close another's snapshot, or take every place

Status: fixed.

**Found by** an independent, model-run test of the roles.

**How it showed.** A read-only certificate for `shop/` sent payroll's name for a snapshot with its own prefix written into it. That ended
payroll's trial balance, and no audit line was written. Separately, 64 open snapshots of one caller had all others refused.

**Cause.** A closing was judged by the prefixes in the name, which its sender writes, and the holders released by the id alone.

**Fix.** The id begins with 48 bits of the SHA-256 of its caller's name, which the node writes. Only that caller, or one that may read all
keys, can close it, and a denial is logged. The holders give a caller another place only while it has fewer than are free.

**The first attempt at the shares had three flaws.**

- Its 32 bits of XXH3 would let someone find a name with another's bits in seconds. That matters more once the bits say who may close.
- A node of 0.10.0 draws a UUID, whose first 32 bits change every 65 s. Through such a node one caller looked like a new one each minute,
  and could take 32, 16, 8 and so on. Such ids now count as one caller's.
- It left one caller 32 places, where the guide had promised 64. A node now has 128.

**Not built.** A hash of the prefixes in the id would have let anyone close who covers them. The id has no room for one that is too long
to search, and a name cannot grow while nodes of 0.10.0 must read it.

**Cost.** A certificate with narrower prefixes than all keys can no longer close a snapshot that another name has opened and passed on. A
node of 0.10.0 still closes for a forged name and has 64 places for all, and a snapshot that it has opened is judged by its prefixes.

**Tests.** `test_a_name_lets_no_other_certificate_close_a_snapshot`, `a_caller_takes_only_half_of_the_pins_that_others_leave`, and those in `format/src/snapshot/id.rs`.
