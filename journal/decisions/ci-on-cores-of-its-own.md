# Each story on cores of its own, and CI for losses

Status: current.

CI took 27 minutes and failed now and then. It played about 300 stories twelve at a time, each on eight of 32 cores, so every core served three stories, and many stories judge by
seconds. It chose them by their length, which left about fifty stories of losses and wrong answers to a target that nobody had time to run.

We sampled the CPU of 324 stories, each on two cores of a crowded machine. They lasted 12,700 s in all and used about 2,400 s of CPU, or a fifth of a core each. Fewer than twenty ever used a whole
core. So the trouble was never the sum. It was a flood or a compiler that shared its cores with two timed stories.

| option | verdict |
|---|---|
| Eight cores to itself for every story | By arithmetic, 53 minutes for those 324 |
| **Two cores, and four or eight for those that `needs.py` names** | Chosen. A pool hands them out, the widest stories first |
| A list of the stories that CI plays, as before | A new story is left out until someone remembers it. `later.txt` lists the opposite. It is model-labelled, by title |
| Run only the mutants whose files have changed | A fresh clone has no base to compare with. All 266 of the rules R took 13 minutes of CPU with their build, so CI runs every mutant that names a test |

The first run showed two mistakes. The simulator, the mutants and the linters queued for nine cores while the stories left eighteen mostly idle, so those stages now run at the idle
priority on all cores. And a second reader saw that few cores change what a story tests: a node then has one lane, and `tessera dev` slows its timers. So stories are told to use two lanes,
and those that start `tessera dev` get six cores.

The tools are now installed while the build runs, which took 3.5 and 4.4 minutes one after the other.

The sampling found three things on release 0.9.0. Two stories of gaps in the archive showed their bugs again on starved cores, and both had real causes
([one](gaps-beside-stuck-attempts.md), [the other](../bugs/a-burst-of-writes-drops-a-parked-log.md)). And stories that built a Rust program of the same name in one folder could run each other's.

A test of late words failed on two cores every time, with either release. It awaited one of two alarms, and which one comes depends on whether a peer has noted a start before that
start's folder is set aside. It now awaits either, and a second reader found it as strict.

Two more tests were restaged, for the sake of seals. One flipped a byte while its node was stopped, and wanted `check` to find it after a peer's death. The node now found it at once, as
it sealed its rows, and had its copy before the test looked. The byte is now flipped after that death. Two tests of mending demanded that `--keep` succeed afterwards, though the first
replica that is mended may outvote the other and end the halt. They now also accept that refusal, and still assert every balance.

## Result

With its dependencies built, the whole run took 25 min 39 s on 32 cores, which misses the aim of 25 minutes. The stories took 21 of those on 20 cores, and all came to a verdict.
Of the other stories, 176 took ten minutes on 32 cores. Two did not pass: the one of forks, which needs the oldest grpcio to be staged, and the one of bookmarks, which had also failed before on
loaded cores. The floods and the other stories that need eight cores were mostly not played.
