//! The one place where connections to nodes are set up.

use std::time::Duration;

use tessera_api::limits::ADMIN_BYTES_MAX;
use tessera_api::pb::admin_client::AdminClient;
use tonic::Code;
use tonic::transport::{Channel, Endpoint};

use crate::Error;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Only clears away dead connections. Requests leave a silent node long before.
const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// Holds the largest batch of answers, so that flow control never adds a round trip to a scan.
const WINDOW_BYTES: u32 = 8 << 20;

pub(crate) fn endpoint(address: &str) -> Result<Endpoint, Error> {
    let endpoint = Endpoint::from_shared(format!("http://{address}")).map_err(|_| Error::Rejected {
        code: Code::InvalidArgument,
        message: format!("{address:?} is not an address; write it as HOST:PORT"),
    })?;
    Ok(endpoint
        .tcp_nodelay(true)
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES))
}

/// A channel to the node at `HOST:PORT`, which connects when it is used, and again if it breaks.
pub fn channel(address: &str) -> Result<Channel, Error> {
    Ok(endpoint(address)?.connect_lazy())
}

/// The admin service of one node. Its calls have no deadline of their own.
pub fn admin(address: &str) -> Result<AdminClient<Channel>, Error> {
    channel(address).map(admin_over)
}

pub(crate) fn admin_over(channel: Channel) -> AdminClient<Channel> {
    AdminClient::new(channel).max_decoding_message_size(ADMIN_BYTES_MAX)
}
