# A value that began with `-h` was not written, and `put` exited with 0

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-value-that-begins-with-dash-h-is-not-written-and-put-exits-with-0.py`.

## How it showed

`put`, `delete` and `outcome` printed their help and exited with 0 when a key or value began with `-h`. For `outcome`, 0
means committed.

## Cause

clap reads `-hQ9x` as a row of short flags, and stops at `-h`.

## Fix

When clap finds a request for help, the line is parsed again without stopping there. The code is 0 only if it has
nothing but subcommands and well-formed options. Otherwise the help goes to stderr, and the code is 2. This holds for
every command, and for a value that is exactly `-h` or `--help`.

## Cost

`tessera range move 1 --help` exits with 2. `tessera delete -h` cannot be told from a request for help, so scripts
should write `--` before keys.

## Test

`an_argument_that_looks_like_help_is_no_success`, in `tests/commands/data.rs`.
