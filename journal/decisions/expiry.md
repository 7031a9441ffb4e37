# Expiry follows time that was seen to pass

Status: current.

An outside check ran twelve nodes, four to a machine, and set one machine's clock 48 hours ahead for three seconds. From then on
every write was refused as expired, also after a restart. Two things had gone wrong. A node believed the median of the last six peers that it had
heard, so four neighbours could outvote the rest. And an id expired by its attempt's timestamp, which can never come down again.

The options below were weighed by reasoning, and only the chosen ones were built. [The protocol](../../docs/internals/protocol.md#expiry) has the rules.

## Who votes on the time

A wild timestamp cannot be contained once it is issued: the issuer's own replica votes for it, and notices, fences and recollection all spread
the highest timestamp. So each zone has one vote, or each host. A vote is the median of up to three clocks, so that single wild machines in two zones are outvoted too.

A machine that restarts with a wrong clock hears its own nodes first. Refusing requests until another zone is heard would be safe, but would stop
a range whose majority is in that zone. Such a node instead believes no clock, and takes its timestamps from the horizon and from refusals.

The first draft kept a sample until its node wrote again, which it may never do. A jump that was long over could then side with the next one.
Now a node probes those whose samples differ from its own clock, which costs nothing while all agree.

## What the horizon follows

| option | why not |
|---|---|
| timestamps, held to the pace of real time | a restore names its moment by them, so they must follow the clock, also after two days off |
| the believed clock | a jump of all clocks expires everything, for good |
| a horizon that may move back | the rows behind it may be gone, so a resend would pay twice |
| **the believed clock, but no faster than a monotonic clock and an eighth** | chosen |

The eighth is a compromise. With less, a horizon that lags would catch up even more slowly than the 16 days that two days off now take. With more, clocks that
stay wrong would shorten the retention faster. The horizon aims one step of 1/256 behind, or else even a jump of three seconds would expire
some ids early, if it fell on a step.

The first horizon has nothing to be measured from. The clock of whoever runs `tessera init` would be one machine's, so the founders vote on it.

## How replicas agree on it

| option | why not |
|---|---|
| each replica evaluates by its own map | two replicas send different parts |
| the share carries its coordinator's horizon | they agree, but a coordinator with an old map needs rows that are gone |
| a horizon for each generation | safe by R10 alone, but each step would renew every range, and a node that missed one would copy all its rows again |
| a replica refuses votes by its map | a replica that starts learns the new map before it recollects. If it then refuses, it may withhold a vote that completed the fast path. If not, it may complete a quorum for an id whose row is gone |
| **the horizon is part of the fence** | chosen |

A fence already is a durable promise not to vote, with a place in the stream, and with rules for when it is lost. So the horizon needed
no message and no rule of recollection of its own, and evaluation no longer knows of time.

The price is that OUT_OF_RANGE no longer closes an id by consensus. An earlier call that is still under way may commit after it. The contract
only ever said that the fate of earlier calls is unknown. As before, a range that has gone idle raises no fence, and keeps its last outcomes until it is used again, or [its disk is short of room](../bugs/expired-outcomes-stay.md).
