# A node at a new address could not be trusted

Status: fixed.

**Who found it.** An independent, model-run test of the operator's procedures.

**How it showed.** One node of three was dead, and another rebooted to a new address. It waited for an operator's word, but `status` called it silent and gave no alarm, and `node trust` said that it did not answer, even with `--addr` at the node itself.
A whole cluster that was moved by its files to other addresses stayed down in the same way.

**Cause.** Commands reached a member only at the address in the map. The map gets a new address through the system range, which was waiting for the word.

**Fix.** When a member does not answer at its address, a command also asks the nodes that `--addr` names who they are. From cluster version 9 on, a node that has moved also tells its peers its client address, and their reports lead the command there.
The command goes on reaching a member where that has answered. A report counts only if it has the member's name and number,
and every word names its node and its start, so none can reach the wrong node.

**Fixes that failed.** None.

**Cost.** While a member is silent, a named address that is frozen and not in the map delays a command by another 0.75 s. Version 9 has one more message, and the report one more field. No node opens a tunnel to such an address, so the operator must be able to dial it.

**Test.** `a_node_that_reboots_to_a_new_address_beside_a_dead_one_can_be_trusted_there` in the command's `addresses.rs`.
