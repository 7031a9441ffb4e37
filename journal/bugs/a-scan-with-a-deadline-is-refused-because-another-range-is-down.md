# A scan with a deadline is refused because another range is down

Status: fixed.

**Found by** an independent, model-run test of the fixes to deadlines.

**How it showed.** A read has only scans, and a `before_unix_ms`. It is refused with ABORTED while the first range has
no majority, although it does not touch that range.

**Cause.** `Coordinator::hold` found no home key and no single key in such a request, and so asked the clocks of the
empty key's range. That came with the check of deadlines.

**Fix.** It asks the range in which the first scan that is not empty begins, which for a reverse scan is that of its
end. Every attempt of the request needs that range anyway, so this costs nothing.

**Test.** The script of this name, and `a_scan_with_a_deadline_needs_no_range_that_it_does_not_read` in
`schedules/deadlines.rs`.
