# The last seeds of version 10

Status: a record of the build that it names.

These new seeds ran on `aaca4ffe`, each with its features drawn. The aims were 200,000 ordinary seeds and 20,000 harsh ones. A seed takes 0.6 to 1 s of a thread, and the cores were shared with the other checks, so both are **missed**.

| kind | seeds | failed |
|---|---|--:|
| ordinary | 11,500, from 2,010,000 and from 3,000,000 | 0 |
| `--harsh-wrong-rows` | about 5,250, from 2,110,000 | 6 |

| seed | what happened |
|---|---|
| 2112448 | [Money was made](../bugs/a-bad-block-leaves-only-the-wrong-replica-to-keep.md), when the operator forced the only replica that could be kept. |
| 2112020, 2112927, 2114818 | [A range stopped](../bugs/a-wrong-row-and-a-lost-disk-stop-a-range.md) after a wrong row and a lost disk. The last is probably the price of no longer believing a wrong fellow. |
| 2113410 | Two bases with chunks of one byte were still advancing at the time limit, so this is probably a false alarm. Its audit never ran. |
| 2110378 | The watchdog saw a turn that did not end, while the run had the lowest priority on a machine with a load of about 200. Played alone, the seed passes. |

**What we would do differently.** These failures lay in a log for up to half an hour before anyone read it, which left time to trace them and none to fix them.

On the same code, `make demo` committed and audited its transfers from a fresh clone.
