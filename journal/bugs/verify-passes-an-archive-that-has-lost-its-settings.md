# `verify` passed an archive that had lost its settings

Status: fixed.

**Found by** an independent, model-run test of the promises.

**How it showed.** A copy of an archive lacked `notes/settings`, and `backup verify` passed it. The restored cluster then called every id of the cut expired.

**Cause.** `verify` read only the notes that it found. The restore took any archive without settings for an import, whose ids must expire.

**Fix.** `verify` names the lack, unless an import wrote the archive. The restore expires ids only for an import.

**Test.** `an_archive_that_has_lost_its_settings_does_not_verify_and_still_restores_its_outcomes`, and the script of this name.
