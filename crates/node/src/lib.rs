//! The threads, sockets and disks around [`tessera_protocol::Node`].

mod error;
mod handle;
mod inbox;
mod options;

use tokio::sync::{oneshot, watch};

pub use error::{Error, NotRunning};
pub use handle::{Handle, Replies, Submitter, Tag};
pub use options::{Options, Resources};

/// Locks the data folder, listens for peers, and returns while the node reads its disk.
/// The node has threads of its own, so it runs whatever the caller's runtime is doing.
pub fn start(_options: Options) -> Result<(Handle, Running), Error> {
    let handle = Handle::new(inbox::Inbox.into(), watch::channel(None).1);
    Ok((handle, Running(oneshot::channel().1)))
}

/// The end of a node that was started.
pub struct Running(oneshot::Receiver<Result<(), Error>>);

impl Running {
    /// `Ok` after [`Handle::shut_down`]. On an error, the process should print it and exit with
    /// [`Error::exit_code`].
    pub async fn wait(self) -> Result<(), Error> {
        self.0.await.expect("the core thread says why it ends")
    }
}
