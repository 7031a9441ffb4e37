# The gaps beside a stuck attempt that are left

Status: open.

**Found by** a model's review of the limits in [logs that outlast their rows](../decisions/logs-that-outlast-their-rows.md), most of which had no test. Each needs holes at one time in both other logs.

| way | state |
|---|---|
| The replica is replaced while it is away. | It repeats, as an expected failure in `cuts/late_effects.rs`. Only a copy brings the stuck attempt's writes, and a former holder takes none. It would have to ask for them, and the others keep them for a node that the map no longer names. Not tried. |
| It has missed more than the others keep of such attempts. | It repeats, as an expected failure there. Any bound in memory has this case, so the writes would have to wait on disk. Not tried. |
| A leaver restarts in a move's last steps. | It did not repeat at six moments after the attempt's end. `cuts/leavers.rs` keeps that story. A restart with a checkpoint in those steps was not staged. |
| The replica is outvoted. | Its log may be false, so no rule may ship it unasked. It is set aside, and `backup doubted --accept` fills the gap. |
| `tessera range resume` | The operator accepts that writes may be lost, so no log can vouch for that moment. The gap is the truth. |
| Half a copy in a merge, a body that never came, and `range mend` of a hole | Still from the code alone, with no test. |
