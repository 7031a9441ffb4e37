# After a recovery, an id from a fast clock pays twice

Status: fixed in part.

An independent, model-run test of range recovery found it on real processes. A client's clock was five minutes fast. Its payment was
torn and lost its outcome, and the resend credited the payee again.

**Cause.** The recovered keys refused only ids from before the recovery, and ids may be an hour ahead. Nothing that survived told how
far ahead the lost one had been.

**Fix.** In a cluster with a backup, an id that is over 30 s ahead of its coordinator runs only once the map admits ids up to its time.
A recovery that has lost an outcome refuses all ids below that bound, and so does a restore from its archive. The plan's time is at
least 30 s above the last transaction, which covers all other ids and lies within the wait for the leases.

**Options that were only reasoned about.** To refuse the whole hour needs no new form, but closes the recovered keys for an hour after
every such recovery. To refuse ids only while they are ahead fails, since a late resend looks like a new id. To store the id in each
range that a transaction writes would change the feed, and cost every transfer.

**Cost.** A client that stays so far ahead causes an epoch every 30 s, waits for it, and needs the system range. After a recovery that
has lost an outcome, the recovered keys are no home for new ids until the bound has passed, which the command says.

**What is left.** Version 10 has no room for the bound, so there only a lead of up to 30 s is covered.

**Tests.** `the_id_of_a_fast_clock_is_refused_if_its_outcome_was_lost` with the mutant `D5-ahead-unnoted`, and
`a_cut_after_a_recovery_refuses_the_lost_ids_of_fast_clocks`. `before_version_11_the_lost_id_of_a_fast_clock_is_refused_too` is expected to fail.
