# An import alters damaged UTF-16 without a word

Status: fixed.

**Found by** an independent, model-run test of the commands.

**How it showed.** Keys that ended in half an emoji reached the archive with U+FFFD in its place, and the import succeeded.

**Cause.** `encoding_rs_io` replaces what is invalid, and has no strict mode. The steps of `tessera txn` and the config file were read by the same function.

**Fix.** That function now uses `encoding_rs_rw`, whose reader fails at the first bytes that are no text. All three callers name the encoding, and an import names the line.
To refuse U+FFFD afterwards would have refused files that really have it.

**Test.** `damaged_utf16_is_refused_with_its_line` in `imports/spellings.rs`.
