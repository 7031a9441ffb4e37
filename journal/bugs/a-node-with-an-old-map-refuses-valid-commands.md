# A node with an old map refuses valid commands

Status: fixed.

An independent, model-run test of known bugs and leads showed this in a build between `9552655c` and the next release,
with `a-node-with-an-old-map-refuses-valid-commands.py`.

## How it showed

Commands said that there was no such range or node, although current nodes were in `--addr`. `9552655c` does the same.

## Cause

Most commands go by the map of the first node to answer.

## Fix

Every command but `status --json` first asks all nodes for a newer map, as [the import](an-import-through-a-cut-off-node-brings-a-revoked-admin-back.md) does. Those that must work in an outage go on with a warning, and exit with 3 where a map in doubt would have them refuse. A change goes only to a node that has the command's map, since a node also refuses by its own.

Two waits had no end. `Cluster::change` waited for ever for the map of a change that was confirmed, and now gives up after ten seconds. `catch_up` asked all nodes again after each newer map, which a busy cluster with one frozen node always has.

It costs each command one call to every node, and 0.75 s while one is frozen. Without the system range's majority, a change now exits with 3 and is not sent, where it exited with 5.

## Test

`no_command_judges_by_an_old_map`, and the script of this name. The first wait has `a_command_ends_though_no_node_gives_the_map_that_has_its_change`. The second was found by reading, and has no test.
