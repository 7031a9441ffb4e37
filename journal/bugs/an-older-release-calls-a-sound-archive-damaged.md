# An older release calls a sound archive damaged

Status: fixed in part.

**Found by** an independent, model-run test that followed the manual as an operator would.

**How it showed.** After an upgrade, `backup verify` of release 0.9.0 met a row with a lifetime, called its object damaged, and advised moving it out of the archive. That removes confirmed payments.

**Cause.** Version 10 added a kind of write, and left the objects' format number at 1. Readers also called anything damaged that they could not decode, even if it had passed its checksum.

**Fix.** From version 11, an object with a lifetime has format 2, which both older releases refuse by name. Joined, accepted, recovered and imported objects follow the same rule.
This build says of bytes that pass their checksum and cannot be decoded that they should be kept and read with a newer build.

**Not chosen.** Format 2 for every object of version 11 would have shut out older feed servers that have nothing to misread. Format 2 at version 10 would shut out the nodes of 0.10.0,
so **a cluster that stays at version 10 still writes what 0.9.0 calls damaged.**

**Cost.** Release 0.10.0 could read those rows, and now refuses them too, since both releases know only format 1. Commands and feed servers must be upgraded before `finalize`.

**Tests.** The last three in the archive's `format.rs`.
