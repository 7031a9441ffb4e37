# A feed at a gap that nobody can prove

Status: current. It replaces the cost that [the proof of a gap](../bugs/the-feed-calls-writes-lost-whose-upload-hangs.md) accepted.

## The problem

The feed calls writes lost only once every member has noted that it will not ship them. With a member down or the cluster gone, it waited for ever. Two earlier fixes had shown that no length of silence proves a loss, and that a consumer which is told to skip will skip.

## Options

| option | verdict |
|---|---|
| FAILED_PRECONDITION after a deadline | Clients raise `Rejected`, which applications take as final. A node that is back after six minutes would have ended them for good. |
| Let the live members vouch that the dead one has nothing | They cannot know what it logged while only the bucket was out of its reach. |
| Judge the silence by the age of the last note | It needs no state. But after an hour's outage of the bucket, every note is an hour old, and the feed would fail seconds before the slices come. |
| **An error that can be retried, after five minutes in which the feed itself saw no new note** | Built. Time in which the feed could not read the archive does not count. |

`tessera feed` exits with 3, and the server answers UNAVAILABLE. The error names the nodes, says to follow again, and only then gives the mark. Five minutes outlast most reboots, and are what the alerts wait.

UNAVAILABLE alone would have reached no application. Clients call again, the new call sends empty batches while it waits anew, and each batch renews the client's patience. So the reader that gave up goes on watching, and the server refuses calls at that cursor until it has something else to say. The clients then raise `NotApplied` with the server's words, and none of the four had to change. With several servers, a client waits at each in turn.

## Also found

The search for later slices looked only at the last two periods, so a range that got stuck after a gap hid that gap for as long. It now reads each earlier period once.

## Tests

`gaps.rs` among the archive's tests, and on real nodes `a_feed_fails_while_the_only_nodes_with_some_writes_are_down_and_goes_on_once_one_is_back`.
