# A parked file that was cut short counted as stored

Status: fixed.

**Found by** the reading of an independent, model-run test of the operator's tools. It was shown on the archive's library, and not on real nodes.

**How it showed.** The archive had a short object under a parked file's name, as a faulty gateway may leave. Parking the file again succeeded, so a node would drop writes that it could not read back.

**Cause.** An upload's length was checked only if the name was new.

**Fix.** A shorter object of that name is deleted and stored anew. That costs one more request when the name is taken.

**Test.** `a_parked_file_that_was_cut_short_is_stored_anew`.
