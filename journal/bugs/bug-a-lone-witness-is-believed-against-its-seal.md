# A lone witness is believed about a row that does not add up

Status: fixed in part.

**Found by** an independent, model-run test of the witnesses, in three ways. Each paid an overdraft from a row whose seal showed it to be wrong.

- One replica took a copy, and the third paused for a second.
- A replica with the right row was cut off from its fellows, and abstained.
- The wrong replica had failed a proof, but the payee's nodes had not had the packet that said so.

**Cause.** One part and one abstention were a quorum. The abstention said nothing of the rows, and whoever weighed it knew of a conviction
only from the last packet of the convicted node.

**Fix.** Two rules, and neither needs a new form.

- A replica abstains only once each current fellow that answers has proved the attempt's rows, and at least one has. It asks with the
  message that a convicted replica uses, so nodes of release 0.10.0 answer too. A convicted replica says that it has failed each time it is asked.
  The same holds before a replica repeats a ruling that it has from one fellow.
- The abstention of a stranded replica counts as its absence would, and towards no quorum.

**Wrong guess.** The plan was that a stranded replica should not abstain at all. That would have brought back
[an older stall](a-stranded-witness-stops-a-range-that-has-a-copy.md), in which a witness and its copy agree and only wait for the third.

**Failed first.** A proof of the whole range outlasted the absent voter's return if nobody asked for an abstention meanwhile. It was also dropped whenever the replica
tried for a backlog, and so begun again. A mutant that survived showed both.

**What remains.** A row that is wrong under a matching seal, or goes wrong after its proof, is still believed. So is any row at cluster version 9,
which has no seals, or beside an abstainer of release 0.10.0. An abstention names no witness. So if the wrong replica speaks and dies, and a right one
passes its proof and is then cut off from the listener, the first is believed. That was found by reading.
[Only waiting](../decisions/one-witness-proves-its-rows.md) closes these.

**Cost.** See [the decision](../decisions/one-witness-proves-its-rows.md).

**Tests.** `two_parts/lone_witness.rs`, with the mutants `W7-unproved`, `W7-unproved-ruling`, `W7-old-proof` and `W7-stranded-quorum`. Two tests there are
expected to fail, for forged rows.
