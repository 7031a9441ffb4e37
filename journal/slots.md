# What a transfer costs the protocol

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
