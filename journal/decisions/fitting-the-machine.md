# Fitting the machine's limits

Status: current.

## Memory

**Problem.** A node kept its fixed defaults under any limit. Five million accounts took 1.7 and 2.1 GiB, and a kernel would kill all replicas at about the same time.

Each budget now gets at most a share of the memory beyond 512 MiB, and never less than `--small` gives it. Under a limit of 1 GiB the same load took 371 MiB at most, in one run.
That limit was shown to the node in made-up files, and not enforced. The shares are reasoned, not tuned. They add up to nearly all the memory, though half of that is taken only in an overload. Huge pages are off below 2 GiB.

- Shrinking only the cache would not do: five million balances are 350 MB of it, and the write buffers alone were 512 MiB.
- The machine's own memory counts too, since a small virtual machine fails in the same way. So on 4 GiB the cache is about 1.1 GiB, not 2. What that costs was not measured.
- Indexes and filters have no bound. Putting them in a block cache would give one, but the store runs without that cache, and a miss would read a whole index. They have a metric and an alert.

## Open files

A node at its limit said that the disk had failed, and the runbook says to replace such a disk. It now ends with code 71 and names the limit, and an alert warns at 80%.
Bounding RocksDB's open tables was the alternative. That would turn the limit into slow reads, since each reopening loads an index and a filter, and would fail later on sockets.
A test starts a node under every limit from 16 up. It found a second wrong code, 1, when the gRPC service met the limit first.

## Certificates

An OU that is no role is ignored, and two roles are still refused. P-521 would need a second cryptography library, so it is refused by name. The alert on expiry waits for the last quarter of a certificate's life,
since tools renew at a third.
