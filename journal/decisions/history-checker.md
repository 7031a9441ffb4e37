# One checker for lists, registers, accounts, scans and outcomes

Status: current.

**Problem.** List-append gives the order of a key's writers for free, which is what makes checking
strict serializability cheap. But wallets use `Add`, guards and `Delete`, and those leave no order
behind: a balance of 5, or an absent key, may be any of many states. A checker that knew only
appends would pass a store that loses deletes, or tests guards on stale data.

**Options.**

1. *A checker for each kind of key* (cycles for lists, a total for accounts, unique values for
   registers). A total misses a guard that failed wrongly, and nothing relates the kinds when one
   scan returns all three. Not built.
2. *Trust the versions that reads return.* Simple, but it checks the store against its own idea of
   the order, and deletes have no version. Not built.
3. *Give each list some fields.* Whoever writes `k3/account` also appends to `k3`. The list orders
   the writers, replaying them gives every state of the group, and a transaction is run against
   each state that real time allows. It follows the first state that fits and precedes the end of
   the last. Chosen: one small interpreter judges gets, gaps in scans, sums, verdicts and guards.

**What it costs.** Two writers of a field always conflict on its list as well, so a store that missed
write-write conflicts on puts alone would pass. Readers of a field do not touch the list, so
read-write conflicts are tested bare. A scan's `more` is checked exactly when false, and when true
only against keys that can have existed.

**Numbers.** 2.2 million calls of the default mix took 20 s on one core of a busy machine, and the
process 3 GB with the history (`cargo run --release -p tessera-check --example speed`). The profile
is flat, so nothing was tuned.

**What failed.**

- A transaction that read a list between two of its own appends was reported as a partial write,
  when nobody read that list again. Only cutting the final reads off a sound history showed it.
- A test store whose guards saw data up to 8 transactions old passed one history of 20,000. Its
  calls overlapped by as much, which can excuse such a guard; with data up to 64 old it is caught.
