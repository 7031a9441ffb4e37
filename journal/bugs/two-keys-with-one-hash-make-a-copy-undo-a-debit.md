# Two keys with one hash made a copy undo a debit

Status: fixed.

**Found by** an independent, model-run test of the core. Only cluster version 9 had it, and no release has.

**How it showed.** One account paid another whose name had the same XXH3-64. Two stragglers then took copies, both accounts read 1,000, and the payer spent it again. No row had been wrong.

**Cause.** [A preimage](one-credit-before-a-stop-lets-copies-overwrite-both-right-balances.md) knew its key only by that hash. The payee's passed for the payer's, and contradicted a sound row, which was then kept with both deltas.

**Fix.** A preimage has the key itself, or its SHA-256 if the key has 32 bytes or more. By a reading of the protocol's other hashes of keys and values, a collision there can only hide a row that is already wrong.

**Cost.** The form of `Piece::Preimages` has changed, and each write to a long key hashes it with SHA-256.

**Tests.** `a_copy_takes_no_key_for_another` fails without the fix. The script of this name plays the story on real processes.
