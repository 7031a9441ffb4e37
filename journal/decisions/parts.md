# A replica made of parts

Status: current.

**Problem.** `Replica` had 36 fields, and some twenty files wrote `impl Replica`. `Context` had 35, nearly all public. The files were
small, but any line could change anything, so nobody could tell from a signature what a step might do. The next change puts records and
slots into slabs and bodies into bytes, and it would have touched every one of those files. The overload policy lay in six of them, and
`timing.fence` was also the longest wait for admission, the age of a stall and the time to resend.

**Options.** Only the last was built. The others were weighed by reading the code.

- *Nest the fields, and leave every file `impl Replica`.* The compiler would check nothing new.
- *Parts that meet only through queued events.* That gives the narrowest surfaces, but a contradiction would halt a range later in its turn,
  and a fence would reach the journal later. The order is what the rules rest on, and nothing could have shown that it was kept.
- *A table of attempts for each part.* Every message would cost several look-ups, where the profile already shows too many.
- **Parts with private state, which are handed the others that they need.** The order of every step stays as it was.

**How it is cut.** [ARCHITECTURE.md](../../ARCHITECTURE.md#inside-protocol) lists the parts. Four choices made them separable:

- A record has a compartment for each part: `Votes`, `Witnesses`, `Execution` and `Siblings`. One look-up finds all, and only the owner can
  change its own. Only `records` knows how records are stored, and only `executor` how slots are. A link has compartments likewise.
- `Progress` was one field with three owners. The floors, the timestamp to vote above and the halt now lie in three parts, and are put together
  when they are sent or saved.
- A part returns what is not its business. The acceptor returns a contradiction, and `catch_up` a block to replay or a copy to install.
  `steps` carries those out. It and the dispatch are the 1,000 lines that are still `impl Replica`.
- Where a part needs four others, a struct of borrows names them once: `Voter`, `Listener`, `Holdings` and `Evidence`.

The parts are not layered. `records` asks `floors` whether an attempt is closed, and `floors` asks `records` what is unfinished. A record's
decision and its times are still open to every part that is handed the records to change.

**Proof.** `tessera-sim digest` hashes every letter and journal record of a span of seeds. The replica's step gave the same digest before and
after on 8,000 seeds, and the steps for the context and for admission and timing on 1,000 each.

The context's step did not at first. A coordinator looked up its own vote's link by `HashMap::entry`, which makes room even if nothing is inserted. `get_mut`
does not, so the table grew at another moment, and checkpoints listed peers in another order. That one change became a commit of its own, and the rest then matched.

**Price.** The replica grew from 5,100 lines to 6,600, by imports, signatures and accessors, and the crate from 16,200 to 18,900.
`benches/transfers.rs` with 20,000 transfers takes
3,801 million instructions under callgrind, against 3,797 million. Seven alternating runs on a shared machine had medians of 63 µs a transfer, against 64, with a spread of 20.

**Times.** Each has a method on `Timing`, with its reason. There are over eighty, which nobody had seen in one place, and many have the same value
for no better reason than habit. Merging them would change behaviour, so it was left.
