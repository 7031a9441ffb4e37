# One witness proves its rows before it is believed

Status: current.

**The problem.** With one replica away and another unable to evaluate, a range goes by the third alone. Scripts on real processes
[made money that way](../bugs/bug-a-lone-witness-is-believed-against-its-seal.md) from rows whose seals showed them to be wrong.

| option | judgement |
|---|---|
| Wait for two witnesses, unless a recorded waiver says otherwise | Not built yet. It alone stops forged rows too. See below |
| The witness proves before it gives a part | Not built. It cannot know that it is alone when it speaks, so it would prove throughout each copy |
| Whoever weighs the part asks for the proof | Not built. Another range does not know the keys, and it would need a new form |
| One proof of the whole range | Not built by itself. A range of 20 GB would stand still for minutes, even under a trickle |
| **The abstainer asks for a proof of the attempt's rows** | Chosen. It is one place, with an existing message, and a proof is as fresh as its attempt |

All attempts that wait share one question. Above 256 spans, or if the abstainer lacks a body, it asks about the whole range, and that answer
holds until a voter leaves or returns. Such proofs take no rests.

**What it costs.** Nothing while two witnesses are up. Beside a dead node and a copy, with a range of 150 MB and six nodes on four shared cores, one run of each gave:

| transfers in flight | before | after |
|---|---|---|
| 1, in two spells | 128 and 154 a second | 138 and 116 a second |
| 64 | 3,840 a second, 16 ms | 2,187 a second, 28 ms |

A wide range under heavy load stands still for one proof of all its rows, which was not measured. A range also waits if its only current replica dies after it has given a part,
or if its second is stranded while the third is away. Twelve rolling restarts under load took at worst 0.8 s for 100 deposits, and 0.5 s without this rule.

## For the rule of two witnesses

A trial build without `believe_if_alone` and `lone_ruling` stopped a sound range with one dead node for good. These are the traps that it and this work showed.

- A late replica can get no part once the other range has forgotten, and every rolling restart under load passes through that state. So `lone_ruling` must stay for a
  fellow's ruling on such an attempt. That now rests on evidence, since [forgetting needs a quorum with one ruling](../bugs/bug-a-range-forgets-on-a-wrong-replicas-word.md).
  It holds for certain only from version 11 on, when no node forgets earlier.
- `may_stand_by` in `steps/abstain.rs` is the one gate for abstentions and taken rulings, and a waiver can take its place. A second-hand replica that agrees with its source does not pass
  through it, so `is_everyone`, the reads' `bear_out`, the comparer and the snapshots' pages need the waiver too.
- A range with one witness must refuse to vote. Otherwise it decides payments that hold keys in healthy ranges.
- The waiver lives in the map, and with three nodes the system range has the same outage. So that range needs an exception, as do ranges of one replica.
- A mark ends against two witnesses "or every voter". Without that clause a range with one witness never has two again.
- The autopilot's splits make second-hand replicas often, so splits and merges must wait for two witnesses. `/readyz` leaves out marks from moves, so a restart that goes by it alone
  would then stop a range. It needs a second check, or balancers need another.
- Stragglers are witnesses of the rows that W10 keeps. Deleting W10 makes them second-hand for the whole range.
- A payment that is torn under a waiver raises no alarm of its own.
- The simulator still excuses a lone witness whether or not its row is forged. That excuse can now be narrowed.
