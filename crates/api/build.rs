use std::error::Error;
use std::path::PathBuf;
use std::{env, fs};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let descriptors = protox::compile(["tessera.proto", "admin.proto"], ["../../proto"])?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;
    tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .build_server(false)
        .compile_fds(descriptors.clone())?;

    // The servers are made apart, since they receive the messages that have lists as types of our own.
    fs::create_dir_all(out.join("servers"))?;
    tonic_prost_build::configure()
        .out_dir(out.join("servers"))
        .build_client(false)
        .codec_path("crate::decode::Codec")
        .extern_path(".tessera.v1", "crate::pb")
        .extern_path(".tessera.v1.TransactRequest", "crate::decode::Counted")
        .extern_path(".tessera.v1.RequestBatch", "crate::decode::Batch")
        .compile_fds(descriptors)?;
    Ok(())
}
