# Profile-guided optimisation

Status: current.

**Problem.** No function has 5% of the protocol thread, so there was no one place to mend. A prototype on eight busy cores went from 91 to 75 µs a transfer with profile-guided
optimisation and fat LTO, and to 92 with LTO alone. So we took the first and left the second.

**What we built.** `make optimized` builds with counters, runs clusters of four nodes, and builds again by the counts. The result is `target/optimized/tessera`, and `make build` is as it was.

- It trains on reads, on Zipf transfers beside moves and statements, on a hot merchant, and on a hot payer across ranges. The loops are closed, so that a slow machine does not train on overload.
- A second, shorter round has TLS, since code that never ran is compiled for size. We did not measure what leaving it out would cost.
- It does not train on failures, so recovery and catching up count as cold. Only a kill has been timed on this build.
- The counts are made anew for each build. They take 19 MB, and each change of a function voids that function's.
- RocksDB's C++ is not profiled, since that would need a Clang of the same version as Rust's LLVM.
- The system's `llvm-profdata` was of LLVM 14, and Rust has 22. The script takes rustup's if it is there, then Debian's of the right version, and else asks rustup for it.

**What it gained by itself.** Both builds are of one commit, which has the new decoder and no bundles. The host was busy, so two clusters of three nodes ran at the same time on the same four cores.
Each had 150 ranges, 100,000 accounts, its data in tmpfs, and 1,024 clients of the same generator for seven seconds. Every audit was clean.

| three pairs | `make build` | `make optimized` |
|---|---|---|
| the nodes, µs a transfer | 184, 153, 160 | 157, 120, 145 |
| the protocol thread | 122, 95, 104 | 97, 71, 91 |
| the clients' thread | 17.4, 14.4, 15.7 | 11.8, 10.6, 12.5 |
| commits/s | 9,589, 11,768, 11,118 | 11,169, 14,481, 11,680 |

That is 9 to 22% less CPU. The load resembles the training, though its size and its random draws differ. The whole target took 35 minutes of CPU with RocksDB already built, and the training under a minute.

The optimized build was later [timed alone on 32 cores](../measurements/timing-each-change.md).
