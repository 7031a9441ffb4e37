//! The folder of a dev cluster.
//!
//! ```text
//! dev.lock       held while `tessera dev` runs
//! dev.json       the plan, which never changes
//! cluster.json   the processes, once they serve
//! certs/         with --tls, as `tessera cert` keeps it
//! n1/data        a node's data folder
//! n1/log
//! ```
//!
//! A node beyond those of the plan exists because its folder does. So `tessera node add` only makes a
//! folder, and `tessera dev` stays the parent of every node and the only writer of `cluster.json`.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fmt, io};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_access::{Authority, Identity, Role};

use crate::cert::YEAR;
use crate::exit::Exit;

const LOCK: &str = "dev.lock";
const PLAN: &str = "dev.json";
const LISTING: &str = "cluster.json";

#[derive(clap::Args)]
pub struct Folder {
    /// The folder of the dev cluster
    #[arg(long = "dir", env = "TESSERA_DEV_DIR", default_value = "tessera-dev", value_name = "DIR")]
    path: PathBuf,
}

#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// The founders.
    pub nodes: usize,
    pub zones: usize,
    pub regions: Option<std::num::NonZeroUsize>,
    pub base_port: u16,
    #[serde(default)]
    pub tls: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub nodes: Vec<Listed>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Listed {
    pub name: String,
    pub zone: String,
    pub addr: String,
    pub peer: String,
    pub http: String,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    pub argv: Vec<String>,
}

impl Folder {
    /// Takes the folder for as long as the file is open, and removes the listing of an earlier run.
    pub fn claim(self) -> Result<(Self, File)> {
        let open = || -> io::Result<_> {
            tessera_durable::create_folder(&self.path)?;
            Ok((Self { path: self.path.canonicalize()? }, File::create(self.path.join(LOCK))?))
        };
        let (folder, lock) = open().with_context(|| format!("cannot use {self}; choose another --dir"))?;
        if lock.try_lock().is_err() {
            let advice = "stop it, or choose another --dir";
            return Err(Exit::Refused.because(format!("`tessera dev` already runs in {folder}; {advice}")));
        }
        if_present(fs::remove_file(folder.path.join(LISTING)))?;
        Ok((folder, lock))
    }

    /// Whether this is the data folder of a dev cluster's node, which stays one when it is started again by hand.
    pub fn has_node_at(data_dir: &Path) -> bool {
        data_dir
            .ancestors()
            .nth(2)
            .is_some_and(|folder| folder.join(PLAN).exists() && folder.join(LOCK).exists())
    }

    pub fn plan(&self) -> Result<Option<Plan>> {
        self.read(PLAN)
    }

    pub fn keep_plan(&self, plan: &Plan) -> Result<()> {
        self.write(PLAN, plan)
    }

    pub fn listing(&self) -> Result<Option<Listing>> {
        self.read(LISTING)
    }

    pub fn publish(&self, listing: &Listing) -> Result<()> {
        self.write(LISTING, listing)
    }

    pub fn node_name(number: usize) -> String {
        format!("n{number}")
    }

    pub fn node(&self, number: usize) -> PathBuf {
        self.path.join(Self::node_name(number))
    }

    pub fn certs(&self) -> PathBuf {
        self.path.join("certs")
    }

    /// Issues a new certificate, after making the authority if there is none, and returns its folder.
    pub fn certify(&self, name: &str, role: Role) -> Result<PathBuf> {
        let (certs, expires) = (self.certs(), SystemTime::now() + 10 * YEAR);
        let authority = match Authority::create(&certs, expires) {
            Err(tessera_access::Error::Exists(_)) => Authority::open(&certs),
            created => created,
        };
        let hosts = if role == Role::Node { vec!["127.0.0.1".into(), "localhost".into()] } else { vec![] };
        Ok(authority?.issue(&Identity { name: name.into(), role, prefixes: vec![], expires }, &hosts)?)
    }

    /// Founders and added nodes together.
    pub fn nodes(&self, plan: &Plan) -> usize {
        plan.nodes + (plan.nodes + 1..).take_while(|&number| self.node(number).exists()).count()
    }

    /// Asks the running `tessera dev` for one more node, and returns its number.
    pub fn add_node(&self) -> Result<usize> {
        let running = File::open(self.path.join(LOCK)).is_ok_and(|lock| lock.try_lock_shared().is_err());
        let Some(plan) = self.plan()?.filter(|_| running) else {
            return Err(Exit::Unreachable.because(format!(
                "no `tessera dev` runs in {self}; name its folder with --dir, or for any other cluster \
                 start the node with `tessera serve --join`"
            )));
        };
        loop {
            let number = self.nodes(&plan) + 1;
            match fs::create_dir(self.node(number)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                made => return made.map(|()| number).with_context(|| format!("cannot write to {self}")),
            }
        }
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let path = self.path.join(name);
        let read = || -> Result<_> {
            Ok(if_present(fs::read(&path))?.map(|bytes| serde_json::from_slice(&bytes)).transpose()?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    fn write(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let path = self.path.join(name);
        tessera_durable::write(&path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.path.display().fmt(f)
    }
}
