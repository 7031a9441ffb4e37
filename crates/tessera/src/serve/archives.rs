//! Where a node may send the cluster's rows.

use std::path::Path;

use anyhow::Result;
use tessera_node::ArchiveAccess;

use crate::dev::Folder;
use crate::exit::Exit;

#[derive(clap::Args)]
#[command(next_help_heading = "Backup")]
pub struct Archives {
    /// The node writes only to an archive at or below one of these URLs [default: none, or any under `tessera dev`]
    #[arg(long, env = "TESSERA_ARCHIVES", value_name = "URL", value_delimiter = ',')]
    archives: Vec<String>,
    /// Without keys in the environment, ask the cloud's metadata service for those of the machine's role
    #[arg(long, env = "TESSERA_MACHINE_ROLE")]
    machine_role: bool,
}

impl Archives {
    /// The URLs are checked here, where an error does not quote them.
    pub fn access(self, data_dir: &Path) -> Result<ArchiveAccess> {
        let urls = self.archives.iter().filter(|url| !url.is_empty());
        let accepted: Result<_, _> = urls.map(|url| url.parse()).collect();
        let accepted =
            accepted.map_err(|error| Exit::Misconfigured.because(format!("--archives: {error}")))?;
        let is_development = Folder::has_node_at(data_dir);
        Ok(ArchiveAccess { accepted, uses_machine_role: self.machine_role, is_development })
    }
}
