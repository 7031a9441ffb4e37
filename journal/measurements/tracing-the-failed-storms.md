# What made money in the storms

Status: current. It follows [a lone witness in the storms](lone-witnesses-in-storms.md), whose guesses it checks.

Four storms had lost money or answered wrongly, and nobody had traced them. New seeds added seven. I followed each wrong row through the stores. All are from `d20d2209`, under
`--harsh-wrong-rows --without late-fences`, and the first four with `--replant`. **None was a fault of the protocol:** each is a limit of promise 12, or a mistake of the simulator.

| seed | what happened | what it was |
|---|---|---|
| 300000 | One disk was wiped and the second replica far behind, with no backlog. The row was then planted on the only replica that had its latest version. | Every right copy was lost. |
| the same | A proof failed 13 ms after a mend, which had no rows. The simulator's search looked only at rows that one of the two stores had, and both lacked this one. The real store adds the stretch up. | The simulator |
| 300546 | A row was planted in the instant before its stretch was sealed anew, and so was forged. All seals held, so the storm planted a second row on the only other replica. | Two wrong replicas |
| 300528 | One fellow was cut off and the other behind. The wrong replica gave ten wrong verdicts and 17 wrong balances. | A lone witness |
| 7400613, 72001017 | A client read such a balance, and wrote what it had worked out from it. In the second the range was being split. | A lone witness |
| 72003194, 72003411, 72005453 | The wrong replica was found. The only current right one then lost its disk, and the third was behind. The operator kept the wrong one by force. | Every right copy was lost. |
| 72002500, 72003423, 72003867 | The same, but the operator went on asking to keep the third, whose stale books balanced. So the run never ended. | The simulator's operator |

The earlier guess, forced keeps and lone witnesses, was right about the last step and missed the causes. I first took the failed proof for a load that had raced with the mend.
The four wrong answers in 1,900 storms with forged rows came from builds before three fixes, and their seeds were not kept. None of 2,000 new ones failed.

## The excuses

A limit must be excused, or nobody can run 20,000 storms. But an excuse that ends the run hides whatever else went wrong in it.

- **A lone witness** now excuses a request only if the wrong replica has evaluated it on a row that was really wrong: the planted one, or one that such a request has written. A repair ends that. Before, any payment in that range would do.
  In return it covers all that the promise names: that request's verdict, its wrong balances, and its being applied in one range. A client that overwrites a balance from such a read carries over exactly that read's error, which the audit adds to the ledger. The rest of the run is audited to the cent.
- **One lone moment is still enough.** A part that is believed stays believed, so that is the protocol's own rule. To narrow it further, the protocol would have to say when it believes.
- **A straggler's row is no right copy** once a later version has been destroyed, and the operator has nothing left but force. That is judged only at such a keep.
- **No row is planted** while any store's balance differs from its receipts, whatever its seals say.

Two scripts in `two_parts/absences.rs` expect a lone witness's wrong verdict and wrong read, and one in `mending.rs` has the empty mend.

## Tests that seals had left weaker

A model that wrote none of them went through [the list](tests-changed-for-seals-and-version-10.md) again.

| test | now |
|---|---|
| The gap monitor | A void counts as a lost log only on a machine that had a wrong row or seal, or was outvoted. |
| The ordinary seeds' wrong row | Half of the seeds forge it. |
| The storms' operator | It uses force only against a conviction or an outvoting, so a proof that never ends fails the run. |
| Five former expected failures | Each asserts that a proof has failed, and has a forged twin that is expected to fail. A mutant of W11 names two, and other proofs save the rest from any one mutant. |
| A disk that is taken back | A new script has it bring back a write that neither its copy nor the other replica has. The test on real processes is as it was. |
| `--keep` after a mend | A new test mends first, where both replicas then add up, and demands that the keep succeeds without force. |
| A bad block | A new test starts the node on it, as the old one did. |
| `W1-block`, `W1-detour`, `W1-detour-for-ever`, `W2-replayed` | **Still weaker.** No schedule was found that needs these rules alone, and no proof that none does. |
| Clients' attempts of versions 7 and 8 | **Still weaker.** The simulator cannot make one. |

Three changes had had no second reader, and all hold. No ordinary seed has an operator, so none can reach `Mended`, and a script counts it. The assertion of `19f1de50` only adds to its test.
The store's runs of suffixes only ever grow or join, and each key is judged by the runs from before its drain, so no key that is stored can be taken for new.

## Seeds

| build | ordinary | failed | harsh | failed |
|---|--:|--:|--:|--:|
| `d20d2209` | 17,000 | 2 | 6,500 | 8 |
| `a0485f79` | 6,000 | 6 | 5,500 | 2 |

That is well short of the 50,000 and 20,000 that were the aim, since the machine was shared with builds. No ordinary seed had a dispute or a failed proof without a wrong row. Seven of the harsh failures are in the table above, and pass with the new excuses and operator, but for 72003867, which was not played again after the operator had learnt of holes. The others:

| seed | what it is |
|---|---|
| 71004574, `--opted-out` | [The known record from a jump of all clocks](../bugs/an-attempt-from-a-jump-of-all-clocks-is-not-forgotten.md). |
| 74008798, `--opted-out` | A disk that was rolled back started at a new address, went on, and halted its ranges when it was found out. **Why it went on was not traced.** |
| 72006443 | [A gap that is still open](../decisions/logs-that-outlast-their-rows.md#what-it-costs-and-what-is-left). |
| 71009049 and six more, on `a0485f79` | A replica that had returned never asked about its attempts again, so its range stood still. That rule was a few minutes old, and `1e8e6cfb` bounds it. I traced one, and took the others by their symptoms. |
| 75003432 | The monitor of reads judged a straggler's testimony by the map from before a split of the same turn. The read was sound, and the monitor is unchanged. |
