# Copying half of a merge

Status: current.

**Problem.** One seed in a million, 490593, left a range down with a majority alive. Two replicas had each fallen behind in a
different range, the ranges were merged, the third replica died, and a restart emptied a backlog. Within one range the rule for
counting floors keeps two replicas from each forgetting what the other lacks. Across two it does not.

**Options.** Only the last was built.

- *Merge only when all three replicas are current.* A replica can fall behind between the check and the epoch, and a dead node
  would block every merge.
- *A step before the merge in which nothing is forgotten.* That is a new state of two ranges at once, for the map, the
  autopilot, cancelling and `status`.
- *Join the two replicas' rows by version.* Deletes leave no version.
- *Keep the merged generation from running until both halves are whole.* An old attempt can be ordered after a new one, so this
  deadlocks.
- **Copy one half** (`replica/catch_up/halves.rs`). It changes nothing for ranges that are not in this state.

The hard part is an attempt of the merged generation that only one of the two has applied, since it may write to both halves.
Such an attempt is still remembered, so each side's surplus is laid over the other's rows.

**How we know.** Seeds almost never came here, so the simulator now aims for it (`lopsided-merge`). In 50,000 seeds 185 halves
were installed, and none failed.
