# A bad block leaves only the wrong replica to keep, and forcing that makes money

Status: open.

**Found by** `tessera-sim trace 2112448 --harsh-wrong-rows` on `aaca4ffe`. No script tells this story. The cluster is at version 10
throughout, and the row is stored wrong under a seal that shows it, so it is not forged.

| ms | What happens to the range, whose replicas are n1, n3 and n5 |
|---|---|
| 1,164 | n3's `k4/register/paid` becomes 900 instead of 100 |
| 1,487 | n1 has restarted and is behind. It stays so until the operator acts |
| 3,159 | A quiet add of 109 gives 1,009 on n3 and 209 on n5. Their sums differ, and a dispute opens |
| 3,334 | n3 has failed its proof, and is outvoted. n5 goes on, and a debit of 57 leaves it the right 152 |
| 3,591 | n5 is killed, and a bad block takes another key, `k4/paid`. Neither fellow has got its copy yet |
| 5,360 | n3 is halted, n5 is damaged and n1 is behind, and nothing changes for six seconds |
| 11,397 | The simulated operator finds no mend for n3, and keeps it **by force** |
| 11,853 | n3 has applied the debit to its 1,009, n5 is outvoted, and both fellows have copied 952 |

**Cause.** The nodes made no money by themselves. They stopped, as promise 12 says, and `--force` is documented to be able to make
money. But the operator had nothing better. n5 has the right balance, and lacks a row that n3 has right and at its latest version.
Neither an outvoted replica nor a straggler fills that hole. By reading, n5 cannot be kept, since it has won the dispute and so is not
halted (`keep_rows`). Nor can it be mended, since it has replayed tallies of the lost key, which are in no seal (`flaws`). The
simulated operator tried neither, since it looks only at halted replicas.

No limit of promise 12 covers this, since a right copy of the latest version stood until n5 was outvoted. The simulator is right
not to excuse it. It differs from the known case in which the wrong replica has changed a row of the bad block.

**Its age.** The seed passes on `ec2cf762`, but runs differently there, which shows nothing. By reading, the bug is older.
`replica/mending.rs`, which holds both refusals, has not changed since. The attempts here touch one range, and the dispute was decided
rightly, so the review of lone rulings (`a29c93d3`) has no part in it. `83c3b76c` concerns when a straggler abstains, and may have
changed the timing, but n1 had been behind for two seconds when the block went bad.

**A fix** would let an operator fill the winner's hole from the outvoted replica, and keep the winner's other rows. For that, the seal
must be able to judge a hole with replayed tallies. Or else `--force` could take only the hole's rows on trust, instead of the
whole range. The simulated operator must then also look at damaged replicas.
