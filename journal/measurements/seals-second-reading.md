# A second reading of the remedies for seals

Status: a record of the builds that it names.

The first draft of seals was broken in five ways, and its reader proposed four remedies that nobody had built or read. A second reader (a model) then tried to break those, before they were built.
**Every schedule here comes from reading the code and the prototype, and none was run against the remedy as it was proposed.** All four broke. The replicas of a range are 1, 2 and 3.

## A replica outvotes itself once a current fellow's proof passes

- **It stops a sound range.** A mistake in the accounting strikes all three. The last proof of 2 is older, or covered other keys, since marks prove only a few stretches and each store has its own edges. So 1 outvotes itself. 2 fails at the first chunk that it gives, and outvotes itself on the word of 3. That one has no current fellow, and stops.
  The rule for equal rows never runs, because an outvoted replica is not current, and only an operator undoes that. With 3 dead, it is enough that 1 and 2 fail in different stretches.
- **It destroys the evidence.** 3 has the wrong sum of 1 from a copy's tail or a replayed block. Those writes are blind, so 3 adds up. 1 copies it back, and now adds up too.
- **A stretch without a seal passes.** So does a hole. A proof has three answers, and only *sound* may count against another replica.

## If every current replica fails, their rows decide

- **Equal keys acquit too much.** 1 misreads X, so a guard holds, and the transaction deletes X and credits Y in another stretch. X's stretch is now equal everywhere, and Y's adds up. Only W1 shows the fault, so no seal may be renewed before W1 has matched what was applied.
- **A source and its copy acquit each other,** unless the fellow must be a witness.
- The rule says nothing of replicas that all fail and differ. And "stops" must follow from the state, or a fellow's short absence stops the range for good.

**A simpler rule covers both remedies.** A failed proof puts those stretches in doubt, as a dispute without a winner already does. If they equal a witness's, the seal was wrong: it is renewed, with an alarm. If they differ, there is a dispute, and the seal only breaks its tie.
Nobody is then outvoted unless rows really differ, a false alarm costs no copy of 20 GB, and no replica needs to know whether *every* other has failed. This was adopted.

## A copy's end waits for W1, and then proves the stretches of unchecked sums

- **It forges a row.** The prototype calls a sum unchecked if the source's own hash of it is zero. But a zero on the fellow's side says nothing either, and the fellow has one if its add was passed, if it restarted, or if it replayed the effect. W1 then matches, the tail carries the wrong sum, and the receiver seals it. A sum is checked only if a witness has listed the same hash.
- **It waits for ever.** The resolved time stays below a stuck payment, so no move or repair would end while another range is down. Today they do. That time also counts reports that are second-hand.
- The end must be fixed before the wait, or writers outrun it.

**The wait was dropped.** All that it would catch is caught by W5 and W6, which stay.

## Marks prove only the stretches of unchecked sums

- The fellow's zero lets wrong sums into the archive in the same way. So do tallies that were replayed from a block or from the journal, since the list of stretches is kept in memory, and the log has unmarked writes from before a crash.
- The prototype delays an install until its last mark is proved. If that proof fails on a straggler, the copy that would cure it is never installed.
- A later put can hide wrong sums from the comparison, while the log still has them. Ending the log's stretch at each renewal would cure that, but would make a gap if all three seals were wrong.

## Guesses that were wrong

- *The end could carry the source's seals, and need no proof.* The receiver would inherit the evidence with the wrong row. But its own right row would be gone, and W10's spared rows would each need a correction.
- *A replica that has failed could just be second-hand.* W7 believes a second-hand part too, if nobody else can speak. So with no witness to compare with, it must stop executing.
