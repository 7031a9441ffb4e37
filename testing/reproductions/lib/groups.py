"""Gives a process a group of its own, by which a firewall knows its sockets."""


def in_group(group: int) -> list[str]:
    """The words to put before a command. `Popen(group=...)` would run gRPC's fork handlers, which can crash the child."""
    return ["setpriv", f"--regid={group}", "--keep-groups"]
