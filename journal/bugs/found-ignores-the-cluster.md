# `Admin/Found` ignored the cluster that its caller named

Status: fixed.

**How it showed.** A member answered a `Found` that named another cluster with INVALID_ARGUMENT or FAILED_PRECONDITION. The contract and promise 32 say NOT_FOUND. Nothing was changed.

**Cause.** It was the one call that did not look at `tessera-cluster`.

**Fix.** It does, as the others do.

**Test.** `a_founding_that_names_another_cluster_is_not_found` in `crates/tessera/tests/commands/impostors.rs`.

**Fixes that failed.** None.

**Cost.** None.
