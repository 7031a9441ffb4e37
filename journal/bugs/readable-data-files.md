# Every user of a machine could read a node's data

Status: fixed.

**How it showed.** Outside systemd, the journal and the store's tables were made with mode 0644.

**Cause.** Only the systemd unit set a umask.

**Fix.** `tessera serve` sets the umask to 077 before it makes anything. That covers the files that RocksDB makes, whose modes cannot be chosen one by one.

**Test.** `no_other_user_can_read_a_node_s_data` in `crates/tessera/tests/commands/folders.rs`.

**Cost.** A tool that reads the folder must run as the node's user, or as root. Files that an operator copies in keep the modes that they came with.
