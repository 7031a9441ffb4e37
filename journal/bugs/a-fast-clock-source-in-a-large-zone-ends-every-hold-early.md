# A fast clock source in a large zone ended every hold early

Status: fixed.

**Who found it.** An independent, model-run test of the core, against [the fix for a zone that commits alone](a-majority-in-one-zone-stops-its-clock-and-its-backup.md).

**How it showed.** Three of five replicas were in one zone. One of its machines had a fast clock source, and was cut off from everybody for 30 s. Afterwards all timestamps were 14 s ahead.

**Cause.** A node of a zone that can commit alone was never adrift, even if it heard nobody.

**Fix.** While the other zones are silent, the node's own zone takes their place: its samples set [the ceiling](a-fast-clock-source-adds-to-the-tolerance.md), and without them the node is adrift. Only the sole replica of a range goes by its own clocks.

**Cost.** None. No format changed.

**Tests.** `a_fast_clock_source_moves_no_timestamp_though_its_zone_could_serve_alone` in `schedules/deadlines.rs`, and the script of this name in `testing/reproductions/clocks`.
