# A stranded witness stopped a range that had a copy

Status: fixed.

**Found by** a second independent, model-run test of the witnesses.

**How it showed.** No row was wrong. One replica was second-hand, and another was cut off from both fellows, or had rebooted behind one broken link. Every node that still heard it answered nothing for that range. Version 8 does not have this.

**Cause.** One witness is believed only if every other voter is absent or abstains. The stranded one answered probes, and did neither.

**Fix.** A replica that is stranded alone abstains, unless it has halted or knows of a dispute.

**Cost.** Those answers wait until the stranded replica has been asked, and rest on one witness meanwhile.

**Test.** `a_witness_that_is_cut_off_from_its_fellows_holds_up_nobody_who_still_hears_it`, and the two scripts `stalls/after-a-copy-a-*.py`.
