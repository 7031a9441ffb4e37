# Nodes that pause in a beat refuse nearly every payment

An independent, model-run test of known bugs and leads showed this in a build between `9552655c` and the next release,
with `nodes-that-pause-in-a-beat-refuse-nearly-every-payment.py`.

## How it showed

With regular pauses of 100 ms, 85 to 99% of the transfers were refused. With pauses of 50 ms, at the same share of the
CPU, none was. `9552655c` does the same.

## Cause

By a reading of `context/peers.rs`, each pause makes a node doubt its peers' packets anew, before the echo of its last
probe has come.

## Fix

**This is open,** and no fix has been tried.

## Test

The script, which is an expected failure.
