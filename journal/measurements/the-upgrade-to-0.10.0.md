# The upgrade from 0.9.0 to 0.10.0

Status: a record of the builds that it names.

The old build is f5448d2f, and the new one aaca4ffe. The runs had four cores of a machine whose load was 20 to 490, so their waits are no figures of speed.

| script of `make upgrade` | result |
|---|---|
| `roll.py` | Up, back, up and finalized under 2,000 transfers a second, 87 moves and a backup. No error, and the longest stall was 102 ms of the 250 allowed. |
| `migrate.py` | Passed from versions 7 and 8. |
| `tiers.py` | Passed all six stages. |
| `faults.py` | 21 kills after pauses, 7 power cuts, 63 splits and 63 merges, with either release at each start, and then finalized. No error. The audit and `backup verify` passed, and all change logs agreed. |

An earlier run of `roll.py`, with ec2cf762 at a load of about 190, came to no verdict: its restarts took 88 of the load's 90 seconds.

## The clients of 0.9.0

Their own tests ran unchanged against the new server and command: 96 of the Python, Go and Java clients and the wallets, and 271 of conformance, which also drive the Rust client.
365 passed, and one is marked as an expected failure.

**One failed.** `test_both_clients_choose_the_same_coordinators` wants the Python client to ask the same node first as the command does, and the new command ranks coordinators
differently. With the command of 0.9.0 for that call, and the new servers, it passes.

The Rust tests in 0.9.0's `commands` were not run, since they are built with its server.
