# Forked Python workers that made their own client crashed

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`forked-python-workers-that-make-their-own-client-crash.py`.

## How it showed

While one thread used a client, another started workers with `multiprocessing`. Some workers in a hundred died of
SIGABRT or SIGSEGV inside gRPC.

## Cause

gRPC resets its state in a child only if no call is open at the fork. The client checked for a fork only when it was
itself inherited.

## Fix

A fork now holds new calls back, and waits up to a second for the open ones. If one outlasts that, or a feed is open,
the child's clients and feeds are refused with advice.

## Fixes that were not taken

Refusing every child of a process that has had a client would have broken programs that follow the guide and work.

## Cost

A fork, and the calls that begin during it, can wait for up to a second.

## Test

`test_forks.py`.
