# A feed server that could not read its archive kept its consumers

Status: fixed.

An independent, model-run test of the backups and the feed found two ways, with
`a-feed-server-that-loses-its-mount-keeps-its-consumers-for-ever.py` and
`a-feed-server-cannot-read-an-archive-that-was-begun-again.py`. It suspected a third, a mount that hangs. Each time the
consumer got empty batches for ever.

**Cause.** An absent mount listed as empty. The server kept the period of the label that it had first read. And its
heartbeats went on while a read hung.

**Fix.** Each listing of a folder checks for the label. Each new feed reads the label again, and so does one that stands
still. A server's reads of a folder fail after 20 seconds. The call then ends with UNAVAILABLE, and the client moves on.

**Cost.** One `stat` for each listing. A folder that takes over 20 seconds for a read cannot be served.

**Test.** `gaps::a_feed_whose_archive_is_begun_again_stops_and_the_next_goes_by_the_new_period` and
`feeds::a_consumer_leaves_a_server_whose_folder_hangs`.
