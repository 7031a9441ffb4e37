# `tessera check` erased the last right replica

Status: fixed.

**How it showed.** One replica had a wrong balance with a valid checksum. A move copied the range from it and dropped a right one. `tessera check` then called the last right replica damaged, had it overwritten, and said that
all replicas agree. It also said so of replicas that differed in their outcomes. `testing/reproductions/lost-rows/a-move-spreads-a-wrong-row-and-check-erases-the-right-one.sh` plays the first.

**Cause.** The command took a majority for evidence, although a copy and its source are one witness. And a scan read only values.

**Fix.** The command changes nothing unless `--replace` names the node. It shows the value that the replica has and the one that the majority has, so that an operator can tell which is right.

Outcomes are *listed* under keys above the system range, which no value has and no client can name (`model/src/listing.rs`). A scan of those keys reads outcomes, and stands in line with their writers, so it is compared
like any other page. The votes needed no change, since a scan already conflicts with every write of its range. Each store drops expired outcomes when it likes, so the comparer leaves out those that have expired by its map,
which is at least as new as that of any voter whose page it has read.

**Tests.** `crates/tessera/tests/commands/check.rs` has a wrong majority and a wrong outcome. `testing/sim/tests/comparisons.rs` compares outcomes all through 500 storms, and no healthy replica may be blamed.

**Cost.** A script that relied on `tessera check` to replace a replica must name it. A check reads every outcome of the retention period, which may be more than the values. A page of outcomes briefly holds up the transactions whose ids fall in it.
The admin API's answer has two more fields.

**What is left.** [A move no longer spreads a wrong row](move-spreads-a-wrong-row.md), but a repair can.
