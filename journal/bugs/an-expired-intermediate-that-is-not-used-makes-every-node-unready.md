# An expired intermediate that was not used made every node unready

Status: fixed.

An independent, model-run test of the fixes to revocation and certificates found this in a build between `9552655c` and
the next release, with `an-expired-intermediate-that-is-not-used-makes-every-node-unready.py`.

## How it showed

A company's bundle still had last year's intermediate. Payments committed, but every node's `/readyz` said that its
certificate had expired.

## Cause

A certificate's expiry was the earliest in its file. That only caused a false warning until [readiness went by
it](a-node-whose-certificate-has-expired-says-that-it-is-ready.md).

## Fix

It is the last of those times at which the chain still verifies.

## Cost

A few more signatures are checked when certificates are loaded.

## Test

`an_intermediate_that_is_not_on_the_path_shortens_no_life`, in `crates/access/tests/company.rs`.
