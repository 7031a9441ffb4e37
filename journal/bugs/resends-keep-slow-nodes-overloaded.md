# Resends kept slow nodes overloaded

Status: fixed.

**How it showed.** After [the first fix](standing-queues.md), `a-burst-on-hot-accounts-never-ends.py` [failed twice in seven runs](../measurements/promise-checks.md#the-reproductions) on few or busy cores. It was then given eight cores of its own, on a machine whose other cores were busy.
Each row is one run. Where the nodes were stopped for part of the time, the flood that measures their capacity was cut by as much.

| nodes | capacity | answered 30 to 40 s after the burst, where half is demanded |
|---|--:|--:|
| as in the script | 3,585/s | **30%** |
| the same | 3,673/s | **31%** |
| the same | 3,293/s | **20%** |
| with `--requests-max 256` | 3,945/s | 100% |
| stopped for half of the time | 670/s | **15%** |
| the same, with `--requests-max 256` | 1,530/s | 87% |
| stopped for two thirds of the time | 271/s | 100%, but the flood had overwhelmed them, so the load that followed was very light |

In ten seconds of the first collapse, the clients sent 825,000 requests for 18,000 new transfers. The nodes answered 17,000, after 690 ms on average, and the clients wait only 400 ms, so just 5,500 answers counted.
Replicas refused 598,000 votes, and counted 104,000 invalid attempts. So much of the CPU went to attempts that a coordinator had let in, and that a hot key's queue then refused.

**Cause.** A coordinator always had room for an eighth of `--requests-max`, which is 512 calls, however slowly it answered (`ROOM_MIN_DIVISOR` in `admission/requests.rs`). For six slow nodes that is about a second of work.
A coordinator also believes for only 40 ms that a key is jammed. The two runs with less room support this, but they lowered the inbox's bound too.

**Fix.** A key stays *hot* for 5 s after a replica has called it jammed. The requests that write hot keys share only the room that the coordinator's answers have earned, with a floor of 32 calls in place of 512.
The floor for all others stays, since it is what lets requests in while slow disks or distant peers hold the answers up.

**Tests.** `waves_of_writers_of_a_hot_key_are_refused_before_they_cost_an_attempt` in `schedules/hold_ups.rs`, with the mutant `bug-hot-room`.
The reproduction has a race to win, since it measures its own load. A copy with the load fixed at 1,500 transfers a second, and six nodes on one core, was run once on each build.
30 to 40 s after the burst, `53d2c8e` answered 1.5% as many transfers as were new. With the fix it answered 119%, as it was still working off the resends.

**Cost.** Where answers take longer than an eighth of a second, a coordinator has only 32 writers of hot keys under way for 5 s after a jam, though their queues might have carried more. [A second reader measured that](flooded-key-commits-nothing.md), and added a bound for each key. No format changes.

**A second reader's runs.** These are all of them, on six cores that other work shared. The unchanged reproduction measures another capacity each time, and offers half of it. The last column must be at least 50%.

| build | load | answered 30 to 40 s after the burst |
|---|---|---|
| `53d2c8e` | 986/s and 3,304/s | 100% and **6%** |
| with this fix | 2,073/s and 1,796/s | 100% and 100% |
| with the bound for each key too | 1,581/s, 1,004/s and 1,587/s | 110%, 100% and 100% |
| `53d2c8e`, in a copy with the load fixed | 3,304/s | 77%, and still uneven at the end |
| with both, in that copy | 3,304/s, twice | 100% and 151%. They were over the burst after about 15 s and 36 s |

So no run failed with the fix, but the margin on slow nodes is not large. `overload-answers-nobody-in-time.sh` passed on both fixed builds, with 58% and 66% of their capacity where 20% is demanded.
