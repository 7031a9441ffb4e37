# A read returned the wrong version of one replica

Status: fixed.

**Found by** a second independent, model-run test of the witnesses.

**How it showed.** One bit was wrong in a row's version, behind its time. A read gave that version, a guard on it failed, and no dispute followed.

**Cause.** The hash of a row had only the time of its version.

**Fix.** The rest now goes into the upper 48 bits, so those that cluster version 8 compares are unchanged.

**Cost.** One more hash of 16 bytes for each row that is checked.

**Test.** `no_read_gives_a_version_that_is_wrong_only_in_its_attempt`, and the script of this name.
