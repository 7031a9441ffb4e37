# What no clock can tell

Status: current.

Promise 10 has limits that no design can lift. Each proof gives two runs in which every running node sees the same, but which call for different answers. A client's clock is no help, since it may be wrong too, and a resend carries an old id.

## Two clocks that disagree

Only two zones answer. A's clocks show 12:00, B's show 12:01, and a request has the deadline 12:00:30.

- In the first run A is right and B is fast. To decline the request would let one zone move the time ahead by 30 s.
- In the second B is right and A is slow. To commit it would let one slow clock pass a late payment.

Each run has one wrong zone, and the nodes see the same in both. Their history does not help, since both may just have started. So the only answer that is right in both is none: the request is refused, and can be sent again. `a_deadline_between_two_clocks_is_refused_until_a_third_is_heard` plays the second run.

## A majority of slow clocks

A majority of the replicas show 12:00, and nobody else is heard. If they are right and the others are dead, promise 7 has the payment commit. If they are all slow and the others' packets are delayed, the nodes see the same, and so commit it too.

## A zone that serves alone

One zone or host has a majority of a range's replicas, and hears no other. Its clocks show that an hour has passed.

- In the first run they are right. Its payments must commit (promise 7), holds must expire, and the archive must get its cuts, so the timestamps must advance by about that hour.
- In the second its clock source runs twice as fast, and half an hour has passed. The same timestamps are now half an hour ahead.

Letting the time stand still [was tried](../bugs/a-majority-in-one-zone-stops-its-clock-and-its-backup.md), and stops the backup although no clock is wrong. With two hosts, one always has such a majority. With three zones and a replica in each, none has.
