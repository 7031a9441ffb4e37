# A paid id can run again after an import

Status: fixed.

[Imports now bring their outcomes](../decisions/outcomes-in-imports.md), which closes this. The design of the import admitted it, and `a-paid-id-of-a-fast-clock-runs-again-after-an-import.py`
showed it. It takes a client whose clock is ahead, and an operator who does not wait that out as the manual says.

**Cause.** A cluster takes ids up to an hour ahead. An import has no outcomes, so the new cluster counts only the ids from
before the import as expired. Once its time has come, a paid id from ahead looks exactly like a new one.

| way out | verdict |
|---|---|
| Expire the next hour's ids too | It is safe, but every write is refused for that hour |
| Read the outcomes | The releases that need an import have no call that lists them. One that has backups needs no import |
| Count them with the calls of `tessera check` | Outcomes sort by home key before time, so it takes a call for each key |
| Go by the rows' versions | They have the cluster's time, and not the ids'. This does mend a slow clock on the importing machine |
