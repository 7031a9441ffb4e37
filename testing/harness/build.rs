use std::env;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=shim/faults.c");
    let library = format!("{}/faults.so", env::var("OUT_DIR").unwrap());
    let status = Command::new(env::var("CC").unwrap_or("cc".into()))
        .args(["-shared", "-fPIC", "-O2", "-Wall", "shim/faults.c", "-ldl", "-o", &library])
        .status();
    assert!(status.is_ok_and(|status| status.success()), "the shim needs a C compiler; run `make tools`");
}
