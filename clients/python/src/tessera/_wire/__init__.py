"""The messages of `proto/`, generated when the package is built."""
