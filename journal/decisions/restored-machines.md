# A machine that its hypervisor has restored counts as rebooted

Status: current.

**Problem.** A machine that is set back with its memory has an old anchor beside its old disk, and looks as if it had paused. While the replica that knows better is absent, confirmed writes are lost.
[The proof that nothing can help](../bugs/what-no-anchor-can-close.md) assumes that the machine cannot know. With a VMClock device it can.

**Options.**

| signal | verdict |
|---|---|
| a long gap in running | a restored clock may show none, and an honest pause would need an operator |
| a counter on the disk | it is set back with the disk |
| `poll` on the device | other threads send before the one that waits has woken |
| `read` on the device | a system call for each turn and each write |
| **the device's page, mapped** | built: one load |

**The layout.** Linux's `vmclock-abi.h` and its driver give the magic number, the flags at offset 24, and the rule that exactly one page is mapped, read-only. The counter is at 0x68, and its flag is bit 8.
The first specification said 0x64 and bit 7, and was [corrected](https://github.com/uapi-group/specifications/pull/227) to match Linux. The sequence lock is not taken, since only one aligned word is compared, and any change ends the process.

**Where it is read.** The core thread reads it after each turn, which alone keeps anything new from leaving. The connections to peers and to gRPC clients, and the journal's thread, read it again before they write.
The process ends by `_exit`, with no sync. The store's threads do not read it, and may go on for the moment until another thread does.

**The anchor.** The counter is an `Option<u64>` in the file's padding. The zeros of the older build read as none, and that build ignores the bytes, so no version is needed. The price is that an anchor without a counter is believed.
A snapshot that was taken while the older build ran is therefore not noticed. Beside a dead replica, a node was killed and started as the new build, the old, and the new again, and committed each time with no alarm.

**The unit.** It had `PrivateDevices=yes`, which hides the device, and the driver sets no mode, which leaves it to root. So the unit binds and allows it, and a udev rule makes it readable. `systemd-analyze verify` has no complaint about those lines. No systemd has run them.

**Cost.** Three nodes, 4,000 transfers a second for 5 s, alternately, on a busy host. The figures are the nodes' CPU seconds.

| | 1 | 2 | 3 |
|---|--:|--:|--:|
| no counter | 9.53 | 7.61 | 7.11 |
| a counter | 8.09 | 7.59 | 7.17 |

The difference is below the noise. A restore costs a restart, and the wait that follows a reboot. So does a hypervisor that suspends machines by snapshot and restore.

**Tests.** `restores.rs` of the commands uses a file for the device. With the anchor's comparison taken out, a restored folder and anchor answer a read without the last write. With the threads' check taken out, the restored node votes.
`restores.rs` of the simulator shows that a kill with the loss of the anchor is enough for the protocol, in the stories that otherwise lose a write. **No real device was tried.**
