# An import from a cluster lost a row that a forgotten writer moved

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A worker that nobody had stopped moved one row to and fro between two keys. One import in about twenty succeeded, and had the row under neither.

**Cause.** The import compared two passes over all rows. A deleted row leaves no version, and both passes could miss it.

**Fix.** Each node counts the writes that it is sent, and the import refuses if any count has changed. Nodes of earlier releases have no such count, and nothing else that they report tells a write from a read. Beside those, the import refuses if the nodes have answered more requests than it has sent, so readers must stop too, or the operator gives `--force`. For nodes that do not answer or restart, the two passes remain the only check, and the command says so.

**Test.** `a_writer_that_leaves_no_row_stops_an_import`, and the script of this name.
