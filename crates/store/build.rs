//! Compiles the C++ files against the headers of the RocksDB that `librocksdb-sys` builds, with its settings.

use std::env;
use std::path::Path;

const SOURCES: [&str; 4] = [
    "src/tables/block_ends.cc",
    "src/tables/edges.cc",
    "src/tables/file_system.cc",
    "src/tables/id_filters.cc",
];

fn main() {
    let package = env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys says where it is");
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .define("NDEBUG", None)
        .flag("-isystem")
        .flag(Path::new(&package).join("rocksdb/include"))
        .flag("-isystem")
        .flag(Path::new(&package).join("rocksdb"))
        .files(SOURCES)
        .compile("tessera_tables");
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
    }
}
