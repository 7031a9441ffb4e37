# A second reading of the tests that seals and version 10 changed

Status: a record of the builds that it names.

Seals, mending and [the end of versions 7 and 8](../decisions/retiring-versions-7-and-8.md) altered or deleted many fault tests. A model that had
written none of it read each difference from `f5448d2f`, and asked what the old test would have caught that the new one does not.
It ran nothing, so every verdict here comes from reading.

## Weaker, and restored

| test | what was lost | what was done |
|---|---|---|
| Seven stories in `later.txt` | They were chosen by title. They show a payment that runs twice after an import, outcomes that a clock's jump erases, exports with later payments (three), an erased value that stays, and a false "no such node". | CI plays them. |
| `catching-up-fills-a-disk-for-good.sh` | It needs five cores to reach its bug, and had four. | It has eight. |
| Stories on two cores | Their nodes had one lane, and `tessera dev` started small nodes with stretched timers. | They have two lanes, or six cores under `tessera dev`. Nobody has shown that each still finds its bug on fewer cores. |

## Weaker, and still so

| test | what was lost | how to restore it |
|---|---|---|
| The gap monitor, `world/cuts/gaps.rs` | Every void counts as a lost log, whatever its cause. So a bug that voids two sound logs now excuses its own gap. | Count a void only on a machine whose store has had a wrong row or seal. |
| The ordinary seeds' wrong row | It no longer adds up, so seals can end it before W1 to W10 are needed. Forged rows are left to the scripts and 200 harsh seeds. | Draw the planting from each seed, with dice of its own. |
| `W1-block`, `W1-detour`, `W1-detour-for-ever`, `W2-replayed` | Each breaks further rules too, so no test fails if only its own rule goes. Attempts from before a migration may still need those rules. | Test each rule directly, or prove it needless and delete it. |
| What clients' attempts of versions 7 and 8 mean | No script or seed can make one, though a migration must finish them. `h1_at_version_7_…` went too. | Let the simulator begin with journals that hold such attempts. |
| `the_right_folder_is_taken_back_…`, and `a_disk_that_was_set_aside_is_taken_back_…` | The disk had the only reachable copy of a write. Now its copy has the same rows, so the read proves less. Only `disowning.rs` was seen to bring such a write back. | Have the right disk take a write after it is copied. |
| Five former expected failures | They pass with `corrupt`, and rightly need no copy, since the source must refuse. But with a forged row those schedules are still a limit of promise 12, and only one other schedule keeps its forged twin. No mutant names the five, so they may come to pass without reaching a refusal. | Keep each as an expected failure with `plant`, assert that a proof has failed, and name them in the mutants of W11. |
| The storms' operator | It always keeps by force, which is the old command. So no storm would see a sound replica that objects for ever. | Try without force first, and fail if a sound replica needs it. |

## As strict, or stricter

| test | verdict |
|---|---|
| `plant`, `tamper` and the stories' planters | A forged seal leaves the old fault. 21 stories are also played unforged. |
| Scripts that keep by force | Force is the old meaning, and one script also checks the refusal without it. |
| The two that mend | They were expected failures, and now check balances too. |
| `RightCopies` | It leaves out replicas whose row is older. The first planting follows a settled write, so that matters when a row is planted again. A stale row is no right copy, and CI allows none of the three excuses. |
| The feed's gap test | It was an expected failure. It now demands the error in three cases, and that the feed goes on without a loss. |
| The store's drain tests | They crash at one more step, start with and without seals, and prove the rows. A failed drain may leave only the seals' files. |
| Other deleted tests of versions 7 and 8 | Their rules are gone, or have another test: `test_truth.py` for a node that does not know a guard, `removals.rs` for two commands at once, `upgrades.rs` for settings. |
| Scripts moved to versions 9 and 10, or to `verify-all-writes` off | They keep their schedules and assertions, less the exceptions for version 8. |
| Mutants that were re-aimed or deleted | The first break the same conditions, and every test that they name exists. The second broke rules that are gone. `Q2-absent-in-old-bundles` is a unit test now. |
| `after-a-fork-…`, in `later.txt` | It shows a wrong answer, but needs the oldest grpcio. `test_forks.py` tests its rule. |
| [The earlier reader's edits](tests-changed-for-exports-and-pairs.md) to `half_connected.rs`, `place.rs` and `whole.rs` | They only add runs and assertions. |

## The storms' excuse for a lone witness

`world/lone_witness.rs` excuses one reply's balance, or a payment that is applied on one side. It demands that only the wrong replica
has spoken, before any failed proof, that real abstainers make a quorum with it, and that the listener finds all others silent.
That is the first limit of promise 12, and the rest of the run is still judged. It is a little wider in three ways.

- A halved payment need only have been in the wrong row's range. It should also have to use the wrong account.
- One lone moment is enough, even if a second witness is heard before the other range believes the first.
- A silent replica may be up and current, but cut off. The limit says "up", and does not say that a payment can be halved.

No test bounds how often the excuse is used. `tests/seeds.rs` should.

## Formats

Each form of `samples/v10.txt` in the protocol was traced to where it is written or sent: `Marked`, `LateEffects`, `Upheld`, `Aftermath`,
`Mended`, `Met`, `WrittenBack`, `Broken`, `Unproved` and the two messages of proofs. So were the moves of pairs. Each needs a feature of
version 10, or follows from a form that does. Release 0.9.0 passes over `slices/doubted/`, since that name is no number.
