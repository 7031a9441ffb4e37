# A replica replayed a wrong effect before the others had compared it

Status: fixed.

**How it showed.** In seed 910017997 a range stayed unreachable after the storm. All three replicas were up, and reported an open dispute with the checks 30899, 15898 and 0.

**What happened.** Node 4 had a balance of 900 in place of 100, and committed an overdraft that node 1 declined. Reordered letters had cost node 5 the attempt's body.
Node 4 then reported a floor over the attempt. A replica whose stream waits for a body that its peer has finished asks for a block, so node 5 replayed node 4's effect from node 4's memory.
Node 1 found the difference 2 ms later. A replayed effect has no check, so it stood one against one, and the range halted for an operator, as it should in that state.
One wrong row and one lost letter were enough. Blocks from a backlog have been compared, since a quorum has reached them. Those from memory had not.

| option | verdict |
|---|---|
| Let a later dispute settle the first | No. Node 5's rows had the wrong effect, so it would have seconded node 4. |
| Give no block from memory | No. Two survivors may depend on one, and so does a replica that hears no quorum. |
| Ask only when two peers have reported the floor | Not enough. The block goes up to its source's latest floor, and two peers that reach a floor at once report it before either has compared. |
| **Replay only effects that two replicas' lists have alike** | Chosen. The lists already go ahead of every report, so no letter changes. |

The rule holds for a replica that is not behind and hears a quorum. It can always fetch the body instead, so a refusal needs no timer. One that is behind cannot evaluate, and
[still takes what it can get](straggler-replays-an-overdraft.md).

**Tests.** `a_replica_that_lacks_a_body_replays_no_effect_that_nobody_has_seconded`, with the mutants `W1-block-alone` and `W1-block-unlike`.

**A second reader** asked whether this rule, the comparison of sources, or verifying all writes can stop a range for good with one node down, and found no way.
A committed attempt has two voters, so one that is up has its body. If that one has dropped the body, its floors put the asker behind, and the rule no longer holds. `two_parts/one_down.rs` has the scripts.
