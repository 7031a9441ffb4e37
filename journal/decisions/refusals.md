# A change is refused only by the newest map

Status: current.

**Problem.** An operator sees a move end at one node, and asks another for the next. That one is an epoch behind, and refuses: the range is busy.
A change that is *accepted* by an old map is harmless, since its transaction is guarded by the epoch. A refusal ran no transaction at all.
A script met it once epochs spread down a tree, at a node that was 10 µs short.

**Options.**

- *Try again after 40 ms, and refuse then.* The first fix. It made every refusal wait, and a node that was further behind still refused wrongly.
- *Let the operator say which epoch it has seen.* It changes the contract, and two commands in a shell script share no memory.
- *Read the epoch, and refuse once the map is that new.* Exact, but a wish has a third state, and there are two kinds of transaction.
- **Refuse once the guard has held.** The refusals of a draft wait for the draft's own transaction. If all its changes were refused, that is
  the guard alone, which only reads. If it commits, the map was the newest at a moment after the operator asked. Otherwise they are drafted again.

The last needs no timer, and no message or state on disk. `a_node_with_an_old_map_refuses_no_change_that_the_newest_allows` fails with the first.

**Price.** A refusal costs one transaction on the system range. If that range does not answer, the refusal comes only when the request's five
seconds are up, and on the node's own map. It is then a guess at the reason, and still true in that nothing changed.

**Left over.** A change is put into words before it is proposed. An unknown range or node, a merge that cannot begin and a cancel with no move
are refused then, on the map of the node that was asked.
