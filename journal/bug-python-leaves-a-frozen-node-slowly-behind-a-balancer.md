# Behind a balancer, Python is slow to leave a frozen node

**This bug is open, and has no test yet.** It was found by an independent, model-run check of every promise.

**How it showed.** A node froze while the client's certificate was renewed. No payment was made for 10 to 16 s, in four runs of six.

**Cause, by reading.** `Pins.learn` waits 2 s for the frozen server, and its link is replaced meanwhile.

**Fix.** None was tried.
