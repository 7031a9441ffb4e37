# A scan over a narrow link was fetched thrice, and never ended

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-scan-over-a-narrow-link-is-fetched-thrice-and-never-ends.py`.

## How it showed

`tessera scan` of 4 MB over 8 Mbit/s failed each time, although the link carries that in four seconds.

## Cause

Only whole answers counted as signs of life. So the call went to both other replicas too, and the three copies shared
the link.

## Fix

In Rust, as in Go and Java, bytes that arrive show that a node lives, and a call is not hedged while its node is in the
middle of an answer.

Python is **not fixed**, since its gRPC does not show bytes. It can raise `slow` or lower the scan's limit.

## Cost

A node that dies in the middle of a large answer is left up to a second later.

## Test

The script, whose story with `CLIENT=python` is an expected failure.
