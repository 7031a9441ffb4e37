# A scan with a deadline is refused because another range is down

**Found by** an independent, model-run test of the fixes to deadlines.

**How it showed.** A read has only scans, and a `before_unix_ms`. It is refused with ABORTED while the first range has no majority, although it does not touch that range.

**Cause.** `Coordinator::hold` finds no home key and no single key in such a request, and so asks the clocks of the empty key's range. That is new with the check of deadlines. Late commits were worse, so the check stays.

**Fix.** **This is still open,** and no fix was built. It should ask the range in which the first scan begins.

**Test.** The script of this name, which is expected to fail.
