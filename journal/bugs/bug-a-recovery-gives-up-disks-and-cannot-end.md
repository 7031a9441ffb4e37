# A recovery gives up the disks and then cannot end

Status: fixed in part.

An independent, model-run test of range recovery found it on real processes. It showed in four ways.

- **A gap in the healthy keys** was met only after the disks were given up. The command now looks for one first, and for three founders.
  Test: `a_gap_in_the_other_keys_is_found_beforehand`.
- **A founder died after its load,** and the other two waited for it as after a power cut. A loaded copy does not outlast a restart, so
  a node that has one when the range is founded cannot have voted there, and now needs only a majority.
  Test: `two_founders_serve_if_the_third_dies_after_its_load`, with the mutant `D4-awaits-all-founders`.
- **A second command at the same time** began the loss anew, so that no node answered the first one's questions. It now leaves the
  loss as it is. Test: `a_second_command_with_the_same_nodes_does_not_begin_the_loss_anew`.
- **A certificate that is no admin's** made all nodes seem silent. The denial is now reported, with exit code 8.
  Test: `a_certificate_that_is_no_admins_is_named_and_no_node_is_called_silent`.

Storms of the simulator then showed two more ways, in 24 of 500 seeds. Two survivors each waited for the other's digests of times that
neither would ever mark, so a peer that answers without one now counts as lacking them. And a replica that lacked a body at the hearing
waited for the lost range for ever, if only one living peer had applied it. Such shares are now in the plan.

**Still open.** The plan must fit one row of the map, which is about 10,000 shares, and its size is known only after the disks are given
up. To leave out the shares that write nothing is unsafe, since a late decision would be believed. It needs a plan in several epochs.
Each healthy range counts an attempt anew, so 2,500 transactions over ten ranges are enough.
The expected failure is `a_recovery_ends_however_many_attempts_are_in_doubt`.

Two ways to refuse beforehand were weighed, and not built. The nodes' counts of records include all that only queues behind an attempt in
doubt. They would bar recoveries that can end, and the restore that follows loses the healthy ranges' later writes. An exact count needs a
new question to the nodes, since they testify only about a loss that the map has.
