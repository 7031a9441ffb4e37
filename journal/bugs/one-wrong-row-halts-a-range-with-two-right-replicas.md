# One wrong row halted a range whose two right replicas were up

Status: open.

**This bug is open, was seen once, and has no test.** No wrong answer came of it.

**Found by** an independent, model-run check of every promise on `728845ed`, with seed 662251, three replicas and an upgrade from `9552655c`.

**How it showed.** A wrong row was planted on one replica two seconds after another had restarted, while a split was pending. The alarm showed that the two others agreed, but nobody was outvoted for eight minutes. `range resume --keep` ended the halt. Two short reruns, with seven wrong rows, did not show it.

**Cause, by inference.** The restarted replica had caught up, and so was second-hand and seconded nobody. An open dispute keeps that mark from ending. It is not known whether earlier builds have this.
