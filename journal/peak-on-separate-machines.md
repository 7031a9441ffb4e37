# The skewed peak on separate machines

## The questions

Six nodes on one machine share nearly every letter, and a hop there takes microseconds. So one machine cannot answer these:

1. With tallies, bundles, delegates and windows, do thirty servers of four cores carry 150,000 skewed transfers a second? If not, which thread of which node is full, and with what?
2. Do lanes help or harm a server of four cores?
3. Why did the median transfer take 28 ms where a bare round trip took 5?

Thirty servers are the smallest cluster that can answer the first, since that is where the last measurement stopped.
