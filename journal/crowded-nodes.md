# Nodes that wait for cores

## The questions for separate machines

Slow flags, gatherers and the ranking have run only in the rig and on a few cores of one machine. Neither has hosts that keep time back, or
packets that cost their receiver's kernel as much as its node, and 32 cores cannot offer 150,000 transfers a second to 30 servers.

1. On 30 servers of four cores, do flags help or flap, does the thread for peers pay, and what stops one account at 36,000 a second?
2. Is the tail on 120 servers no worse than on 30, and half that of release 0.9.0, also through a power cut and a drain?
3. Do 600 nodes carry the peak for a minute, and if not, what is the next bottleneck?

Each cluster is the smallest that its question names, with one generator for each 37,500 transfers a second or fewer.
