# A short pause stopped the backup of a majority in one zone

Status: fixed.

**Who found it.** An independent, model-run test of the core. `9552655c` does not have it.

**How it showed.** One zone served alone, with right clocks. Once each of its nodes had paused for 2 s, nothing more became restorable, while payments were confirmed.

**Cause.** A pause drops all samples of other zones' clocks. Without them there was no median, and so no time by which idle ranges were fenced.

**Fix.** A zone that serves alone and has no median fences by the time of its timestamps.

**A fix that was rejected.** Believing the zone's own wall clocks would let one zone that restarts with wild clocks move the time ahead for good.

**Cost.** Until another zone is heard, those timestamps leave out any time for which the whole zone stood still.

**Tests.** `the_archive_goes_on_after_a_zone_that_serves_alone_has_stood_still` in `schedules/cuts/ticks.rs`, and the script of this name in `testing/reproductions/clocks`.
