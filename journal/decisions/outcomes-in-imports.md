# Imports bring their outcomes

Status: current.

**Problem.** [A paid id could run again after an import](../bugs/a-paid-id-runs-again-after-an-import.md). A cluster takes ids
up to an hour ahead of its clocks. An import had no outcomes and expired only the ids from before it, so the id of a
client with a fast clock looked new. On real processes of 0.9.0, an id that was 59 minutes ahead paid twice, through an
export and through `--from-cluster`.

**Decision.** A restored cluster needs a time before which ids have expired, and the outcome of every id from then on.
Each source gives both where it can.

| source | the time | the outcomes |
|---|---|---|
| an export of all keys | its own, or the exporter's clock if that is earlier, but not before the archive's horizon | those of later ids, which are usually none |
| `--from-cluster` | the horizon in the newest map, read after the listing | all, by the new call `ListOutcomes` |
| anything else | 61 minutes after the cut | none |

In the first two, no clock decides anything: any time would be safe, since all later outcomes come along.

## Options

| option | verdict |
|---|---|
| Always expire the next hour | Every migration would begin with an hour without writes. It also trusts the nodes' clocks, by which the hour is measured. |
| Export all outcomes | A day of them can outnumber the rows many times, and all that they add is a receipt in place of a refusal. |
| Put only the newest id's time in the trailer | One fast client would stop all writes for up to an hour. |
| Give a prefix's export the outcomes of its keys | It is wrong, since an id's home key may lie anywhere. Reading all outcomes would fail just where prefixes are needed, beside a lost range. |
| List outcomes from one node's store | That replica may be behind or wrong. The comparer of `tessera check` already has a majority read each page, and only had to hand it out. |
| Count the hour from the import | A file of last month would stop writes too. Counted from the newest row, whoever has waited as the old manual said waits no longer. |
| Decide in `import`, with its `--force` | A change of mind would take a second import, and archives that 0.9.0 had imported would stay unsafe. So the restore decides. |

An import's parts name epoch 1 if it has its outcomes, and 0 as before if not. Release 0.9.0 restores both.

**A wrong first guess.** An export of an import claimed to have all outcomes, whatever that import had been given. It
now passes the lack on.

**Cost.** An export of all keys also reads the outcomes, which [took about a sixth more time](whole-exports.md) for a ledger
with one for each transfer. It can be far more where few rows are written over and over, so there is `--no-outcomes`.
An import of a cluster with 446,000 rows and 174,000 outcomes took 3.8, 4.7 and 5.2 s, where 0.9.0 took 2.3, 2.7 and 2.9 s
without them, on three cores with the four nodes. With a node killed meanwhile, it made an archive of the same hash.
Rows with versions from a jump of the clocks and no header now need `--force`.

**Limits.** The first [is closed since](../bugs/a-paid-id-runs-again-after-an-import-without-a-header.md). Without a header, the cut is known only by the newest row. So the id of a later transaction that left no row,
such as a delete, can run again if it was ahead. Rows whose versions were removed pass for rows from elsewhere.

**Tests.** `imports/paid_ids.rs` resends such ids after each kind of import and `init --restore`.
