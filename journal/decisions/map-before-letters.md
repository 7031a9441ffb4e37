# A letter is read only under its sender's map

Status: current.

**Problem.** Nodes learn of epochs at different times, so any message may name a generation, a range or a node that
its reader has not heard of, or has already dropped. Handled message by message, that is a case in every handler, and
"unknown" and "retired" must never be confused.

**Options.** Carry each generation's electorate in every attempt, which makes votes self-contained but not copies,
floors or reads. Or hold back a whole letter until the reader's map is as new as the sender's (chosen).

Then whatever is not in the map is retired, an attempt's stamp is a list of numbers, a refusal teaches a stale
coordinator the map, a read needs no fence, and "never answer for a retired generation" is true because the map is in the
journal. The newest delta rides on the next letter of each link, so a letter seldom waits; when it does, it is for one
round trip, and only one peer is asked at a time.

**Spreading to idle nodes.** Pushing to random peers opens a connection to every node in time. Pushing to peers at powers
of two grows by 43% from 100 to 1,000 nodes. Pushing to four successors in a de Bruijn graph and to the next id is five
messages an epoch at any size, but that was still [four too many](waking-a-thousand.md). We push down a tree, and gossip along that graph.
