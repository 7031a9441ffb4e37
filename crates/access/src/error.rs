//! Why certificates could not be made or used.

use std::fmt::Display;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("cannot use {path}: {problem}; `tessera cert --help` shows how to make certificates")]
    Unusable { path: PathBuf, problem: String },
    /// It may pass by itself, once the clock is right or a renewal has ended.
    #[error("cannot use {path}: {problem}; check this machine's clock, or renew the certificate and its key")]
    Untimely { path: PathBuf, problem: String },
    #[error("{0} exists, and an authority is never replaced; choose another folder")]
    Exists(PathBuf),
}

impl Error {
    pub(crate) fn at<P: Display>(path: &Path) -> impl Fn(P) -> Self {
        move |problem| Self::Unusable { path: path.into(), problem: problem.to_string() }
    }
}
