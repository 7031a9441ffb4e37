# Gained keys were compared days early, and `tessera check` gave busy replicas up

Status: fixed.

[A check of the promises](../measurements/promise-checks.md) found replicas that remembered attempts a minute after the load, and a `tessera check` that did not pass for 89 s.

## The background comparison

Its pages are attempts, but none should have been due in a cluster that was nine minutes old. The first guess was a lost `AskCompared`, which was sent only once.
That is one cause. Reading the code showed another, which needs no fault. A node looked for gained keys only once a minute, and took them for due until it was answered.
It gave that guess to a peer that asked, and the last answer won. After several moves within a minute, no replica had a true date left.

A node now looks at each gossip period, asks until it is answered, and keeps its guesses to itself. Keys of which nobody tells it are still compared at the second plan.

Leaving pages out of `tessera_records` was considered and dropped. They take the same memory as any attempt and can be stuck like any, so the count would hide a leak.
While a comparison that is really due goes on, replicas still remember its latest pages.

## `tessera check`

The record of that run does not say which replica was unchecked, or why. The code has two ways to leave a sound one so, and both are mended.

| way | now |
|---|---|
| Six tries of a page fail within a second. Overload refuses them, and so does a node that is comparing another page. | The command asks the voters for their reports. If all say that they are current, it goes on for up to 30 s. A dead replica costs no longer than before. One that is cut off from its peers, but not from the command, costs those 30 s. |
| A move adds a voter during the walk. | The range is walked again, up to three times in all. No test stages this. |

A check that makes progress but takes over a minute on saturated cores is no faster. Giving its pages priority over clients would slow the transfers that are already being refused.
