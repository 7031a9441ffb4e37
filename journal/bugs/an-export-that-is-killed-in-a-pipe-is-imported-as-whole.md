# An export that was killed in a pipe was imported as whole

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** In `export | import -`, the export was killed while the pipe was full. After one such kill in 64, the import succeeded with a part of the rows.

**Cause.** [The first fix](an-import-takes-what-a-failed-export-has-left.md) saw to it that no write ends with a line. But a pipe takes a large write page by page, and a kill can end a write to a file at any page too.

**Fix.** A pipe gets writes of 4 KiB at most, which it takes whole or not at all. A file is made longer before each write, so a kill leaves zeros at its end. That costs 64 times as many writes to a pipe. A file that is opened for appending needed [a fix of its own](an-export-that-is-killed-while-it-appends-is-imported-as-whole.md).

**Test.** `an_export_that_is_killed_while_its_pipe_is_full_is_refused`, and the script of this name.
