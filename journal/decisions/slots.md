# What a transfer costs the protocol

Status: current.

**Problem.** One thread runs a node's protocol. We had guessed 5 µs for each replica of a transfer. The first cluster
took 27, with a flat profile. `cargo bench -p tessera-protocol --bench transfers` runs six nodes on one thread; under
`valgrind --tool=callgrind` it counts instructions, which a crowded machine cannot blur.

| version | instructions a transfer, all nodes | µs, decoding included |
|---|--:|--:|
| records in a B-tree; a table of queues and a cache of rows, both by key; every key an allocation | 149,000 | 85 to 89 |
| records in a hash table; one slot for each cell in use; short keys and values inline | 100,000 | 37 to 45 |
| the same with fat link-time optimisation (not kept) | | 38 to 41 |

Each cell had been hashed about nine times. Now an attempt looks it up once, and holds on to its slot.

**The cache of rows is gone.** A slot lasts only while something uses it or the store lacks its last write. A hot balance is
always in use, and a warm one is loaded from the store's own cache while the attempt is being decided. That keeps the table
in the processor's cache, which mattered more than the instructions: time fell by half, instructions by a third.

**Not done.** Dropping a body as soon as every holder has voted would shorten the life of most memory from half a second to
a few milliseconds. But a later newcomer could then need a body that nobody has.

**Wrong guess: keep what is only remembered in packed form.** A body and its effect take some 25 cache lines, and are freed cold, half a
second after their use. Allocating and freeing were a fifth of the thread's profile. So we kept both as the bytes that the journal takes
anyway, and freed the rest while it was warm ("Keep applied bodies and effects packed", and the commit after it takes it out again). Two clusters of three nodes
ran side by side, closed loop, and then changed cores:

| µs a transfer | protocol's thread | all threads |
|---|---|---|
| unpacked | 74, 77, 88, 88 | 152, 150, 177, 160 |
| packed | 80, 78, 85, 83 | 153, 145, 158, 146 |

One build against itself differed by more than that, so all we know is that there was no large gain. The journal's thread gained 2 to 4 µs, but a replica that catches up would decode
everything twice. Link-time optimisation, tried again, gave 47 to 57 µs in the benchmark against 52 to 57.
