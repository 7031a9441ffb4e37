# The log has its own thread

Status: current.

**Problem.** Whichever thread logged also wrote, and a full pipe blocks. With the readers of two nodes' logs stalled, restarting the third gave each one line to log on its core thread, and all commits stopped.

| option | verdict |
|---|---|
| Make stderr non-blocking | The flag is shared with whoever else has that pipe or terminal, lines get cut, and a file on a stalled disk still blocks |
| `tracing-appender` | It has the queue, but cannot say whether one line was written, which the audit log needs |
| **A queue of 1 MiB and a thread** | Lines that do not fit are dropped and counted. An audited call waits 2 s for a receipt, and is refused without one |

A refused call's `asked` line may still be written later, so a `failed` line follows it. The error that ends a node and the report of a panic go through the queue too, and wait 2 s at most. Otherwise a stalled reader
would keep a dying node from dying. A node whose machine was restored may wait for nothing, so it writes its last line directly if there is room.

**Cost.** One thread, and a node that is killed loses the lines that are still queued.

SIGHUP ended a node in a way that systemd counts as clean. A node has nothing to reload, since it watches its certificates, so it ignores that signal and the others that hooks send.
