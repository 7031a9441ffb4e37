# A restore drops the quotas, and turns fixed limits into automatic ones

Status: fixed.

**Who found it.** An independent, model-run reading of the tests found the quotas. A model-run test with other stores' incidents found the limits, on `ec2cf762`.

**How it showed.** A restored cluster had no quotas. `--range-size 1GiB --range-load 10000` came back as `auto`.

**Cause.** Version 10 put both into the map's header, and the archive's note of the settings did not learn of them. The limits were guessed from their numbers.

**Fix.** The note has both, where they differ from what a reader would assume. It is JSON, and release 0.10.0 skips the fields that it does not
know, so this works before an upgrade is finalized. Of the header's other fields, hot keys are found anew, and recoveries are kept by their own notes.

**What the first fix missed.** An independent, model-run test of it upgraded a cluster that had a quota. A note is numbered by its epoch, and a restart makes none, so the note of
0.10.0 stayed. A node now stores its own beside one of the same epoch that differs, and readers take the longer.

**Cost.** While a node of 0.10.0 runs, it may store a newer note without them.

**Test.** `quotas::a_restore_keeps_the_quotas_and_the_limits_that_an_operator_has_set`, and `a_note_of_the_last_release_does_not_hide_the_quotas_of_its_epoch` in `tessera-node`.
