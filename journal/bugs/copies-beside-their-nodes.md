# Copies that ran beside their nodes cost the real disks

Status: fixed in part.

**How it showed.** Copies of two data folders were started for three seconds with their nodes' own settings, on other ports. The real nodes set their sound disks aside, and the cluster stayed down.
`testing/reproductions/lost-rows/copies-started-beside-their-nodes-cost-the-real-disks.py` plays it.

**Cause.** A peer adopted a new boot from its first letter. It then showed that boot to the real node, whose chain lacked it.

**Fix.** Letters to a member go to its address in the map, so only the process there hears any. Each letter says whether its boot has had one from the recipient, and a peer adopts a restarted node's boot only from a letter that says so. It answers
the earlier ones, and holds them until then. Nodes do not lie, so this needs no nonce. A node's first boot needs no proof, since a copy always has a later one.

**Tests.** `a_copy_that_runs_beside_its_node_is_not_taken_for_it` and `the_first_letters_of_a_start_are_read_once_it_has_shown_where_it_runs`, with the mutants `R14-address` and `R14-held`.

**What failed.** The anchor brought the bug back in a milder form. A copy on the same machine found its node's anchor locked, and tried again each second. When the node was killed, the copy took the anchor over, so the
node then suspected its own disk. With two such nodes the cluster waited for an operator, although all were up (`KILL=1`). A life now makes an anchor anew only once it has had a letter. The test is
`a_copy_that_runs_beside_its_node_leaves_it_its_anchor`.

**What is left.** A copy that is started on the same machine while its node is down finds the anchor free, and takes it. The node then suspects its disk, and waits for its witnesses. Give such a copy another `--anchors` folder.
`a_copy_that_runs_while_its_node_is_down_leaves_it_its_anchor` shows that, and is expected to fail.

A cure was tried, and taken out again because it lost a write. A life that began on a whole disk left the anchor at the end of the last life until it had had a letter. The node then came back without a wait. But suppose that the copy,
once it has been tried out, is moved to another machine while n3 is down, is rightly trusted there, and commits a write with n1. Then n1 is absent, and the folder that was left is started beside n3. To that machine and to n3 the two stories
are the same, so any cure that spares the wait in the first loses the write in the second. On real processes this one did, and `a_folder_stays_in_doubt_if_its_copy_was_tried_out_beside_it_and_then_moved` in `moved_folders.rs` now holds that
the folder waits. A copy that never ran on the first machine, or had other anchors there, leaves [no such protection](what-no-anchor-can-close.md).

A second cure was built later. The anchor stayed good for the first folder through any number of starts that no peer had heard, and an old copy never wrote to it. In the simulator the node then came back without a wait.
It was taken out too, since the tried-out copy again leaves no trace, which the same test on real processes showed. To spare only copies that are older than the anchor would not help a node that is down, whose copy is as new as it is.

**Cost.** After a start, a node's first letters to each peer are read one round trip later. Each letter has one more byte.
