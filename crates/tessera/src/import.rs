//! `tessera import`: the lines of an export, or the rows of a quiet cluster, made into a new archive.

mod cluster;
mod file;
mod line;
mod outcomes;
mod traffic;

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tessera_access::CLIENT_PORT;
use tessera_archive::{Import, Location};

use crate::backup::{Access, Counts, time};
use crate::common::Common;
use crate::exit;
use crate::founding::CLOCK_TOLERANCE;
use crate::output::{count, note};
use crate::restore::expiry::{FORCE, unused_from};

/// Make a new archive of the lines that `tessera export` prints, or of a running cluster's rows
///
/// Each row is a line of JSON. "key" and "value" are base64; for plain text, write "key_text" and "value_text".
/// The lines may come in any order, and may leave out the version. A file with an export's header must have all of that
/// export. Nothing is written until all lines have been checked.
/// An import that is run again skips what it had stored. Temporary files take up to twice as much as the rows.
///
/// With --from-cluster it reads the rows twice, and stores nothing if a row has changed or a node was sent a write. Nodes
/// of releases before 0.9 cannot tell writes from reads, so there stop the readers too, or add --force. Reading the revoked
/// and removed names needs the system range's majority. If that is lost for good, add --force.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera import rows.jsonl --to s3://backups/imported
  echo '{\"key_text\": \"alice\", \"value_text\": \"1000\"}' | tessera import - --to file:///mnt/first
  tessera import --from-cluster old1.internal:7401 --to s3://backups/imported")]
pub struct Args {
    /// The lines, or - for standard input
    #[arg(required_unless_present = "from_cluster")]
    file: Option<PathBuf>,
    /// Read the rows from these nodes instead, which may be of any build. It fails if anything is written meanwhile
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with = "file")]
    #[arg(value_parser = crate::address::listed::<CLIENT_PORT>)]
    from_cluster: Vec<String>,
    /// Go on though that cluster's system range has no majority, or its nodes cannot tell other readers from writers
    ///
    /// Its latest revocations, or a row that a writer moves, may then be lost.
    #[arg(long, requires = "from_cluster")]
    force: bool,
    /// Where there is no archive yet: file:///FOLDER, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "URL")]
    to: String,
    #[command(flatten)]
    access: Access,
}

pub async fn run(Args { file, from_cluster, force, to, access }: Args, common: &Common) -> Result<()> {
    to.parse::<Location>()?;
    let meant = common.cluster;
    let work = Counts::show(move |counts| {
        let mut import = Import::new(access.options());
        match file {
            Some(file) => file::read(&file, &mut import, counts)?,
            None => cluster::read(&from_cluster, meant, force, &mut import, counts)?,
        }
        let on_row = || {
            exit::note_change();
            counts.add_row()
        };
        let has_outcomes = import.has_outcomes();
        Ok((import.finish(&to, time::now(), on_row)?, counts.rows(), has_outcomes))
    });
    let (at, rows, has_outcomes) = work.await?;
    if at > time::now() + CLOCK_TOLERANCE {
        note(format_args!(
            "the versions reach {}, which is ahead of this machine's clock; a restored cluster's timestamps begin there",
            time::show(at)
        ));
    }
    if !has_outcomes && unused_from(at) > time::now() {
        note(format_args!(
            "warning: these rows came without their outcomes. So that no paid id runs again, a restored cluster takes no \
             write until {}. To write sooner, restore with {FORCE}",
            time::show(unused_from(at))
        ));
    }
    common
        .print(json!({"at": at.to_string(), "rows": rows}), format_args!("Imported {}.", count(rows, "row")));
    Ok(())
}
