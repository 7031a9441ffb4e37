# An archive with many ranges could not be restored

Status: fixed.

An independent, model-run test of clocks, slow links and many ranges found it, with
`an-archive-with-many-ranges-cannot-be-restored.py`. With 1,200 ranges on three nodes, or 40 that begin at long keys,
each node refused its order as too large.

**Cause.** The order names all of a node's ranges, and was read under the limit of 64 KiB for small questions.

**Fix.** `Load` is read under the limit for a whole map, as `Found` is.

**Cost.** None.

**Test.** `restoring::newest::a_node_loads_more_ranges_than_a_small_message_can_name`.
