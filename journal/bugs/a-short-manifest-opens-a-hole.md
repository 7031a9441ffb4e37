# A manifest that lost its end opened a mended hole again

Status: fixed.

**How it showed.** In two tests that cut RocksDB's manifest at each of its records, or put zeros from there on. The store then gave older rows, and reported nothing as lost.

**Cause.** RocksDB takes such a manifest for one that a crash has left, and goes back to an earlier state of the tables. That is harmless as long as the journal can replay all that followed. But a repair changes a table
outside the manifest, and says so in a file of its own. The next start began a manifest that named the mended table, and only then noted the damage in the tables. So the first state of that manifest had a hole and no word of it.
The file had none either, once the rows had been [taken back](unreadable-sector.md), which no journal replays. In the same way, notes of later writes that had a hole could come back after the file `spoilt` was gone,
and rows were then taken back without their last writes.

**Fix.** A start that has noted a repair in the tables closes and opens them once more, which begins a new manifest (`open_rows` in `store/src/damage.rs`). Only then does it delete `spoilt`, or take any row back.
A manifest that is cut within its first state does not open, so every state that can still show has the note.

**Tests.** `a_manifest_that_loses_its_end_does_not_open_a_hole_whose_rows_were_taken_back` and `a_manifest_that_loses_its_end_does_not_bring_back_notes_that_have_a_hole` in `crates/store/tests/damage/manifests.rs`
each find a wrong row without the fix. They play each cut with live tables, and with tables that are then given up.
It was also staged by hand on three processes, with the deletion of compacted tables held back. Without the fix one replica lacked a row and said nothing, until `tessera check` found it. With the fix it reported its rows lost after each of four cuts, and got them from its peers.

**Cost.** The first start after a repair opens the tables twice. No format has changed.

**A second reading** of the code found no fault. A crash between the two openings leaves `spoilt` in place, and the next start begins a manifest that has the note. It staged no new case.
