# Beside a dead node and a copy, writes that scanned lost their results

Status: fixed.

**Found by** a second independent, model-run test of the witnesses.

**How it showed.** No row was wrong. With one node down and one second-hand, 8% to 38% of writes with large scans ended as unknown. Version 8 does not have this.

**Cause.** A ruling overtook the slow scan. No part is believed alone once a ruling has come, and a ruling seconds no values.

**Fix.** The coordinator ignores the rulings of a share whose values it still needs.

**Cost.** None was found.

**Test.** `results_that_a_ruling_has_overtaken_are_believed_beside_a_copy`, and the script of this name.
