//! The rig's command line.

use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};
use tessera_rig::Settings;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let settings = Settings::parse();
    if let Err(reason) = settings.validate() {
        Settings::command().error(ErrorKind::ArgumentConflict, reason).exit();
    }
    let report = tessera_rig::run(&settings);
    if settings.json {
        println!("{}", serde_json::to_string(&report).expect("a report can be encoded"));
    } else {
        println!("{report}");
    }
    if report.audit_failure.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
