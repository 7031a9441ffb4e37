# `tessera dev` leaves its anchors behind

Status: current.

When `tessera dev` ends, each node's anchor stays in `/dev/shm`. That looks like a leak, but it is needed. The data folders stay too, and the cluster can be resumed, or its nodes started by hand.
Without its anchor a node takes its last stop for a reboot. It then waits for replicas that are absent, and cannot tell that its folder has been set back in place.

An anchor takes one page of memory until the machine reboots. A script that makes many clusters can give them a folder of its own with `TESSERA_ANCHORS`, and delete that with the data, as the tests do.

`the_anchors_of_a_dev_cluster_outlast_it_since_its_folders_do` shows that two of three nodes serve after the stop, and that they wait once their anchors are deleted.
