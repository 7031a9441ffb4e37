# Prunes that raced each other failed

Status: fixed.

An independent, model-run test of the manual, and of other stores' incidents found it, with `cases.py`. Of two prunes that ran at once, one ended with an error about a missing object. Nothing was lost.

**Cause.** A prune lists the objects, and then reads them to verify the bases. The other had deleted some meanwhile.

**Fix.** It begins again whenever it finds another object or time absent. The same absence twice is an error, as before.

**Cost.** A prune that is overtaken verifies again, and does not count what it had deleted before.

**Test.** `pruning::a_prune_ends_well_whenever_another_overtakes_it` among the archive's tests. It runs a whole prune before each request of another.
