# A slow audit of the archive put off the next for minutes

Status: fixed.

`the_nodes_mend_a_bucket_whose_old_objects_have_expired` failed once on a loaded machine. With twelve clusters on one core it failed twelve times of twelve.
The bases were gone, and for over two minutes no node raised an alarm or wrote new ones.

**Cause.** An audit rested for fifty times as long as it had taken. Three seconds of waiting for a core, or for one slow answer, thus counted as its cost.

**Fix.** No more than four microseconds count for each byte that it has read. It still rests for as long as it took, so that it does not swamp a slow bucket.

Reading the code showed a second way to get stuck. New bases were asked for only if all of the node's were newer than the last request. One range that it had begun to ship since, with an older base, prevented that for good. Requests are now kept for each span.

**Test.** That test, under the same load. The second way has none.
