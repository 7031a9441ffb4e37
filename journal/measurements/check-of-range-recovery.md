# An independent check of range recovery

Status: a record of the builds that it names.

Someone who had not written `tessera range recover` ran the drills of [the manual](../../docs/disasters.md) on real
processes, and checked the books against the clients' own record. Recovery itself held. A restore afterwards pays twice.

## What was run

Each run had seven to ten nodes on loopback, a folder as its archive, and no TLS. Up to five runs shared three cores.
64 Python clients sent transfers of two or three legs among 80 accounts, eight of them hot. Half used quiet adds, and
each leg put a ledger row, a fifth of them with a lifetime. That was only about 40 to 500 transfers a second, to which five
runs added `tessera bench transfer`. Nodes were killed under this load, and it went on slowly during the recovery.

26 runs went through all these checks. Five more ended early through mistakes of the script.

- Each transfer is whole, absent or listed as torn, and the total is off by exactly the list's sum.
- Each confirmed transfer that is gone is listed, or lay wholly in lost ranges at an `unseen` time.
- After all recent ids are sent again, each balance still equals its ledger.
- A feed that was followed throughout equals a later one, and its replay equals the export and the live rows.

| varied | cases |
|---|---|
| the loss | two disks; all three; three of five; a survivor 1.5 s behind; up to four ranges at once; one more disk between the commands; the same range twice |
| at the loss | a move; a split; the archive away for 2 s before; rows about to expire |
| during the commands | the command killed seven times; one node or all nodes killed; the archive away; three commands at once; a prune beforehand |
| the lost nodes | back with empty disks, back with their old disks before or after acceptance, or one only frozen |
| afterwards | accepting again; splits, merges and a restart; a restore; an export and import |

The page's three scripts passed as written. Wrong names, living nodes, wrong hashes and a lost system range were refused
at once. Reports listed up to 246 torn transactions.

## What was found

**A restore forgets that the recovered keys refuse older ids.** A torn transaction whose home range was lost has no
outcome, so the recovered cluster refuses its id as expired. A cluster that is restored from the same archive does not.
This showed in all three such restores. In two, 20 and 36 resent ids ran again, and their standing writes were applied
twice. In the third, `outcome` said CANCELLED of nine, of which three had all their writes standing. Two lost disks and a
lagging survivor are enough. The refusal does outlast splits, merges, restarts and a second recovery. A cluster that is
restored from an import refuses all earlier ids, and so is safe.

Three smaller things:

- The feed gives such a transaction with the id `null`, which `tessera feed --help` does not mention.
- A transaction that has lost only its home key is listed as torn although all its writes stand. It has no id, so only
  its sum of zero shows that there is no other half to book.
- Of three first commands that ran at once, one waited for a minute, and then advised adding a node to `--lost`. Another
  succeeded, and no harm was done.

## What was not run

S3, TLS, power cuts, wrong clocks, large ranges, a merge under way, and a load near the cluster's peak were not tried.
No report had a `failed_guard`.

The restore that forgot the refusal is [fixed since](../decisions/recovering-lost-ranges.md). The same script then passed in two runs. In one, all 122 torn transactions were refused when they were sent again, and the other had none.
