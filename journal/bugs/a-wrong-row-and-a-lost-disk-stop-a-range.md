# A wrong row on one replica and a lost disk on another stop a range

Status: open.

**Found by** three seeds on `aaca4ffe`, with `tessera-sim trace SEED --harsh-wrong-rows`. No script tells these stories, and no
remedy was tried. Each run ends as stuck, before its final checks. In each, one replica has a wrong row and a second loses its disk.

| Seed | Symptom | On `ec2cf762` |
|---|---|---|
| 2112020 | A split never ends | It passes, but runs differently. By reading, the bug is there too |
| 2114818 | A scan is refused for ever | It passes, but runs differently. By reading, `a29c93d3` brought the wait |
| 2112927, with `--without late-fences` | r2 stays unreachable | It fails alike, after the same 106,457 steps |

## 2112020: the wrong replica is the late one

n1 and n3 commit a payment while n2, whose balance is wrong, is down. n1 loses its disk, n3 restarts, and the other range
forgets the attempt. n2 then finds that the guard fails, so it refutes n3's lone ruling, and can get no part. It reports an
orphan, and the split waits for that. The check that n3 sends has no hash of rows, so no dispute opens. n2 fails a proof, but is
never outvoted. A guess: the comparison that would do that waits behind the orphan.

The rule that a failed guard refutes a commit is the same on `ec2cf762`.

## 2114818: the right replica is the late one

n2 and n4 commit a payment. n4's balance is wrong, but the guard holds on both. n2 loses its disk, and the other range forgets the
attempt. n1 evaluates it late, and its part agrees with n4's ruling. But n4 has read other rows, so n1 refuses that ruling
(`is_contradicted`, from [this fix](a-replica-believes-a-fellow-against-its-own-part.md)), and opens a dispute. n4 fails its proof, is
outvoted and recants. Now nobody has a ruling. n1 and the learner n5 report an orphan, n4 stays without a copy, and the range halts.

The simulated operator keeps n4 by force, and n1 takes a copy. The orphan stays: n4 repeats its ruling and its old check, and
sends `Upheld` only to other ranges. Two later payments, a move and the scan wait behind it.

A guess: before `a29c93d3`, n1 would have believed the ruling and applied it to its own rows, and n4 would have copied those.
No small fix is safe, since that rule keeps a wrong replica's ruling from being believed. Sending `Upheld` to fellows too might
end the second half.

## 2112927: the wrong replica is kept by force

n2 and n3 outvote n1, and n2 loses its disk 55 ms later and does not join again. n3 answers n1's request for a copy with `Holes`
and no gaps, for a reason that was not found, so n1 halts. n3 does not, and the simulated operator chooses only among halted
replicas, so it keeps n1 by force. That outvotes n3. Then n1 fails a proof and gives no copy, while n3 is not current and can bear
nothing out. All three are now listed as outvoted, and four orders to keep n3 by force change nothing. A guess: `keep_rows`
refuses, since n3 has begun a copy and counts as behind.

## What an operator can do

By reading, `tessera range resume` cannot end the first orphan, since one replica is no quorum. If it ended the second, that
would drop a debit whose credit stands. Restoring a new cluster from the archive is the way out that needs none of these replicas.
