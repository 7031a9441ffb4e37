# An export that had filled its disk was imported as whole

Status: fixed.

An independent, model-run test of the operator's tools found it, with `an-export-that-filled-its-disk-is-imported-as-whole.py`. The export failed, but its file ended with a line, and `import` took it.

**Cause.** [An earlier fix](an-import-takes-what-a-failed-export-has-left.md) made every write end within a line. A disk that fills takes only part of a write, and about one block in a hundred ends with a line.

**Fix.** A failed export looks at what it could not write. If that begins at the edge of a line, it cuts three bytes off its file.

**A failed fix.** The first try cut after any error, and took the file's position for its end. Under `>>` that is 0 until the first write, so a resumed export that failed early erased the file.
An independent, model-run test of this fix showed that, with `a-resumed-export-that-fails-erases-the-rows-that-it-had.py`. It now cuts only after a failed write, and only if it stands at the file's end.

**Cost.** None. It cannot do that behind a pipe, so a file that `tee` or a copy has cut between two lines still passes.

**Test.** `imports::an_export_whose_file_cannot_grow_past_the_end_of_a_line_is_refused`.
