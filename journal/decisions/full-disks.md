# Full disks

Status: current.

**Problem.** Nothing stood between a client and the last free block. Replicas grow alike, so all three of a range ended with
code 74 at about the same time, and could not start again until somebody made room.

**Who refuses.** Three designs were weighed, and only the last was built.

1. *A full replica withholds its vote.* It is outvoted, applies what commits, and dies a little later.
2. *The same, and it stands aside when it has almost nothing left.* Payments then go on beside one full disk. But a node at its limit keeps growing through
   the ranges in which it is the only such replica. Two nodes can get there through different ranges, and the range that they share then has no
   majority even for reads. Nor do deletes reach a node that stands aside.
3. *Any voter that is up can stop its ranges' growth.* Each letter carries its sender's headroom, and the coordinator refuses before it has an attempt.
   No rule of voting changes, nothing is journaled for a refusal, and a slow voter is heeded as well as a quick one. Each refusal probes the voter,
   so there is no timer to end them.

The price of the third is that one nearly full disk stops the payments of its ranges, whoever filled it, as etcd's space alarm does.
A node that something else fills to the end does stand aside, and then payments resume without it.

That price was too high, and [the design has since changed](../bugs/one-full-disk-has-a-veto.md) to one that is nearer to the second.

Deletes and closed ids write outcomes, so they could fill a disk too. They are refused at a lower level than growth is.

**How much to keep free.** This was guessed wrong three times. The test was three nodes with default settings on `tmpfs`, one of them with 256 MiB, and 256 clients
that put rows of 2 kB until they were refused for 12 s, deleted half, and began again, three times over. The machine was busy with other work.

| set aside beside the reserve | result |
|---|---|
| level 0 | the node ran out after 7 s, in a compaction that also rewrote the level below |
| level 0 and the level that it is compacted into | it ran out after about 20 s: RocksDB moves that level as the store grows |
| everything above the last level | it ran out in the third round, and in the first when repeated. Three compactions had 57 MiB unfinished, much of it from the last level |
| that, and what three compactions may take of the last level, with tables half the size | never under 16 MiB free; refused at 151 MiB of values |

With the last, writes resumed 2.0 to 3.0 s after the deletes, and as much could be written again as had been deleted. With three disks of 256 MiB and values of 500 kB,
162 MiB went in and at least 12 MiB stayed free on the disk that was watched. A disk that small is about two thirds full when it refuses. On a large one the fixed parts matter less, and by calculation it is
nine tenths; that was not measured.

While writes are refused they wait for compactions, so those are then urgent work for the [disk's budget](disk-budget.md). With that, the first test never had under
48 MiB free, and writes resumed 0.2 to 0.9 s after the deletes.

The journal took up to 100 MiB of that small disk, since it is trimmed two seconds late. All budgets that take room (write buffer, checkpoints, backlog, attempts in
flight) therefore shrink with a disk of under 24 GiB.

**Measuring the disk is not enough.** A replica with a slow disk is outvoted and queues what it must write. With a quota of 48 MiB on a busy disk, its journal grew by 14 MiB after it had
stopped reading letters, and it ran out of room in five runs of six. The node now also counts what it has journaled since the last measurement, and small disks got larger
journal segments. It then ran out in none of twelve, though the machine was about half as busy by then.

**No ballast file.** It would have to hold a journal's and a flush's worth, hundreds of megabytes for each node, and whatever filled the disk would take that too.
A node that finds no room instead keeps its process and its ports, says so, and reads its disk again when there is some.

**A quota.** `--disk-quota` makes a folder count as a small disk. It serves nodes that share a disk, and lets the tests fill one without privileges.
