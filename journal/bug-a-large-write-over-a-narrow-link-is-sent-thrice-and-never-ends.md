# A large write over a narrow link was sent thrice, and never ended

**Found by** an independent, model-run test of the clients and connectors. `9552655c` has it too.

**How it showed.** A transaction of 2 MB over 4 Mbit/s always ended as unknown after ten seconds, although the link carries it in four.

**Cause.** The node seemed silent while the request was on its way. So the call went to both other replicas too, and the three copies shared the link.

**Fix.** A socket does not show when bytes have left. So the Rust client gives a request the time that it takes at 2 Mbit/s before another node gets it, but at most half of what is left.

**Cost.** A large write leaves a frozen node later, by 4 s for each megabyte.

**Test.** `a_large_request_gets_time_to_leave_before_it_is_sent_again`, and the script of this name.
