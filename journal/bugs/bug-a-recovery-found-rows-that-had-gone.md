# A recovery found rows that had gone

Status: fixed.

**Found by** independent, model-run tests of recovery, and of other stores' incidents.

**How it showed.** A report said that the books were off by -17,900, where they were off by +100. A confirmed payment to a key whose row had gone was torn, although a survivor had all that was needed to complete it.

**Cause.** The draft took the archive's rows without regard to their expiries, both for the values before a torn write and for the shares that it ran again.

**Fix.** A share is run again at its own age, and a former value is judged by the map's age for the torn version. It costs nothing.

**Tests.** The scripts in `lifetimes/recoveries.rs`, with the mutants `L1-rerun-ageless` and `L1-former-value`.
