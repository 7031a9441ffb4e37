# The stages of the tests run side by side

Status: current.

CI took 27 minutes on 32 cores. Cargo runs one test program at a time, and the harness, the acceptance tests and the reproductions followed one another, although most of them chiefly wait.

`scripts/stages` builds once, takes the test programs from Cargo's own messages, and gives each stage some cores and a network namespace. The stages with the most cores start first.

| option | why not |
|---|---|
| `cargo nextest` | It runs each test in a process of its own, while some tests take turns by a static lock. It also covers only Rust |
| `make -j` | It counts jobs, and cannot give each its own cores. Fault tests that share cores with a sweep of seeds run out of time |
| Leaving the open bugs' reproductions to a nightly run | Beside the others they take under two minutes, so nothing had to go |

None of those was tried. The first full run took 12 min 51 s, with RocksDB built already and other work on the machine at its start. Of that, the build took 4 min 17 s.
From a fresh clone it took 15 min 21 s. The longest stages were the harness's scenarios (290 s), the store's damage tests (232 s) and the seeds (174 s). It used three hours of CPU, so two cores need about an hour and a half, and RocksDB's build on top.

A stage has no route to a registry, so `scripts/install-test-tools` fetches everything first.

`lossy-majority` has the least margin. Its trials took 3 to 23 s of the 90 that they may, against about 5 s before version 8, and up to 62 s on shared cores.
