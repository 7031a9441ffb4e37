# A slow node refused clients that read their answers

Status: fixed.

**How it showed.** On a busy machine, `a_client_that_reads_gets_far_more_answers_than_the_node_could_hold` and `answers_that_nobody_reads_are_bounded` failed now and then, because an honest scan was refused as overload.

**Causes.** A request with a large answer holds a place in its connection's window and in the node's room. After 500 ms it was taken to wait for a range in trouble, and gave up both. On a slow node that went wrong twice.
- Later requests took the places, so the slow one found the window full when it ended, and was refused although its caller read everything.
- Sixteen more scans were let in every 500 ms, however few had ended. The store's queue of scans grew until the node refused everyone's, and the turns that callers take at the room decided nothing.

**Fix,** in `server/src/pacer.rs`. A request keeps its place while large answers come in about the order of their requests. A read that has given up its place is answered unless unread answers alone fill
the window, and then it lines up again. Only a read that is larger than expected is still refused.

**Tests.** `a_client_that_reads_is_not_refused_because_its_answers_were_slow` pauses a node's peers for 900 ms, and failed three times of three without the fix. `a_request_that_only_waits_for_its_turn_has_not_stalled` has the first rule.

**What is left.** A caller that has first had small answers can start 128 large scans at once, and others' scans are refused until those are done. Promise 11 names that limit.

**Cost.** The pacer keeps a copy of each read's request while it runs. In an outage, a request that waits beside large answers gives up its place up to half a second later.

Someone else sent 60 scans of 4 MiB on one stream while the peers were paused for 2.5 s, and read them at once or 3 s late. Each was answered exactly once, none was refused, and the node stayed under 120 MiB.
