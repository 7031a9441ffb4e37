# Where the time goes

## The question for separate machines

The main job has 600 nodes, and has never run on more than 249. One machine cannot answer how it behaves, since 600 processes would
have a twentieth of a core each, and loopback has no delay. So: do 600 real nodes carry 150,000 skewed transfers a second over 40 million
accounts, and if not, what do they spend their time on? The smallest cluster that can tell gives each node one core.
