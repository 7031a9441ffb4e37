# The formats are a crate

Status: current.

**Problem.** [The protocol's folders](folders-of-the-protocol.md) imported one way, but `format` was still part of that crate. So the store depended on all of the protocol for the sake of a few plain types,
every change of a rule rebuilt it, and only a script kept rules out of the formats. Seven `impl` blocks on those types had grown in higher folders.

**Decision.** `tessera-format` has the 9,000 lines of that folder, and the hash tables that both crates use. The store depends on it alone. Six of those blocks became functions where they were, and one moved to its type.
`tessera-sim digest` was unchanged over 12 seeds.

**What it costs.** The protocol is compiled as one unit so that its small functions are inlined, and a crate's boundary stops that. These are the instructions of a whole run of `tessera-rig --nodes 6 --duration 150`, counted by Cachegrind, in millions:

| | 16 ranges | 600 ranges |
|---|--:|--:|
| one crate | 9,841 | 10,549 |
| two crates | 9,917 | 10,639 |
| with `#[inline]` on 17 of the functions that were called most across the boundary | 9,870 | 10,590 |

That is 0.3 to 0.4%, of a run that includes the rig's own work. Three more functions were marked afterwards, and not counted. We had feared several percent, but the compiler already inlines small leaf functions across crates, and generic ones are compiled by their users.
The other cost is that about 240 items which were private to the protocol are now public.

**Not done.** The 27 files with `impl Replica` and the 25 with `impl Member` are still methods of those two types, and not types of their own.
