# The config file

Status: current.

**The problem.** A file, variables and flags must give the same settings in rising order, and stay in step as flags are
added.

- *A struct for the file, merged field by field:* every setting is declared twice, and every default moves out of
  `--help`.
- *Turning the file into leading arguments:* the file would win over the variables.
- *Turning the file into the flags' defaults* (chosen): the parser already ranks defaults below variables and flags, and
  a new flag needs no further code. It would blame a bad default on a flag that nobody gave, so each value is first
  tried alone, and the error names the file and the key.

A switch that the file turns on has no flag to turn it off. Its variable does: `TESSERA_INSECURE=false`.
