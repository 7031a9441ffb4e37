# Showing that the tests can fail

Status: current.

**Problem.** A million passing seeds say little unless a broken rule would have failed one. The
simulator had been tried on five breakages by hand, and caught two of them once in a thousand seeds.

## Mutants

1. *Flags in the protocol.* One build, but the code that ships could switch its rules off. Not tried.
2. *A patch and a build for each.* A release build of the simulator took 57 s, and there are over fifty
   mutants. Patches also rot with every nearby change. Not tried.
3. *All mutants grafted into one scratch copy*, each marked expression becoming
   `if is_mutant(name) { broken } else { original }`. Chosen: one build of 46 s, and 10 s when only
   tests changed. Quotes are matched without spaces, comments or file names. The price is that a
   mutant must replace an expression with one of the same type, which all so far could.

On the first run, with 1,500 seeds each, four mutants survived: accepts that are not synced, fences that
a restart forgets, writes that are not voted above a scan, and H8. Each now has a script.

**Wrong guesses.** Three scripts passed with their rule broken, which only the mutants showed. H8's let
a second copy of the decision reach the replica after its crash, so it witnessed again. The fast path's
let the decision arrive late. The fence's began before the streams were live, so no floor was reached.

Scripts also go blind. When a range at rest began to wait twice as long for a straggler, the scripts' 2.5 s
no longer brought on any forgetting, and those for R12 and H2 passed with their rule broken. Waiting 3.5 s
blinded the one for R8, whose call then timed out by itself. It now waits for the forgetting, not for a time.

## Three rules that nothing tested

An outside check broke three more rules, and each build passed the scripts, the short exploration and 1,500 seeds. None of the rules is needless.

- *Vouching* looked needless, since a majority that answers a recollection has thereby met the boot. The two differ only when a replica enters a new
  set afterwards. There a replica with an old disk would vote before the one peer who knows better had met it, and a read then misses an acknowledged write
  (`R14-vouching`). The mention of vouching in `is_current` carries no safety, because an unvouched replica does no work at all. Without it a read waits 80 ms for that
  replica before it turns to the others (`R14-vouching-current`).
- *Streams after a leap.* A node that is away loses letters in nearly every story, and a lost letter breaks the stream anyway. The script only delays them, while the range
  leaves the node and returns. With the streams kept, the node skips a committed append (`R5-leap`).
- *Expiry and a floor's exceptions.* A resend must be stuck for longer than the retention, behind another attempt, and its replicas must then restart, since a row
  that was loaded stays in memory. Then the payment is made twice (`R8-exceptions`).

Edits that no longer fitted the code used to show only in a full run. `cargo test -p tessera-mutants` now finds them without building anything.

## Exploration

A node cannot be cloned, and its state holds clocks, so states would rarely repeat. A search over
states, as stateright does it, was therefore not tried. The search is over schedules: replay the run
from the start, with every choice of up to so many mishaps. A run takes 0.7 to 1.4 ms of CPU, founding and
settling included, and no second model of the network or the disk was needed.

At first a crash struck only the recipient of an envelope, and all nodes only during a sync. The
sender's crash in the middle of a broadcast, and a blackout at any point, were added because breakages
of R4 seemed to get past. That was at least partly a bug in the tooling: a failing schedule was
replayed for its trace while the test was already panicking, so a failed assertion aborted the suite,
and a suite without a result counted as passed. It now counts as failed.

## What reading found

These came from reading the protocol against its rules, after tens of thousands of seeds had passed.
Each was confirmed by a script, which is now in `testing/sim/tests/schedules/regressions.rs`.

- A scan laid over its transaction's own writes could report that there was no more. It takes values
  of a megabyte, which no seed draws.
- A replica that had missed a generation went on forgetting, and could then hand on what it had
  neither by block nor by copy. With one peer dead and the other behind, the range never recovered.
- A burst of more than 256 attempts was never recovered if its coordinator died and the range fell idle.

A campaign aimed at the second, with every request for a block lost during the storm, restarts at its
end and a healthy node killed, passed 12,000 seeds without the fix. It was not kept.
