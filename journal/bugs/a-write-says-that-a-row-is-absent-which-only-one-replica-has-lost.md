# A write said that a row was absent which only one replica had lost

Status: fixed.

**Found by** a second independent, model-run test of the witnesses.

**How it showed.** The other two replicas were killed while their results were on the way. The write committed, and its get found no row.

**Cause.** A row that is absent leaves no result, so the part seemed to return no values, and a ruling seconded it.

**Fix.** A share with a get needs two parts, whatever they hold.

**Cost.** Such a write ends as unknown if the second results are lost.

**Test.** `a_write_returns_no_value_that_only_one_replica_has_found`, and the script of this name.
