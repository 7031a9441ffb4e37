# Everything is built with --release, tests included, so that RocksDB is compiled once.

.PHONY: build tools demo test

build: tools
	cargo build --release --locked

# Installs what the build needs beside Rust, if anything is missing.
tools:
	@scripts/install-tools

# Runs audited transfers on a local cluster while one node is added, one drained and one killed.
demo: build
	@scripts/demo

test: tools
	@scripts/install-tools rustfmt clippy
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings
	cargo test --release --locked --workspace
