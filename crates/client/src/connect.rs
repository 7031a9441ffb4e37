//! The one place where connections to nodes are set up.

use std::io;
use std::time::Duration;

use futures_util::future::BoxFuture;
use hyper_util::rt::TokioIo;
use tessera_access::{CLIENT_PORT, HostPort, Port, Tls};
use tessera_api::MeantCluster;
use tessera_api::limits::ADMIN_BYTES_MAX;
use tessera_api::pb::admin_client::AdminClient;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint, Uri};
use tower::{Service, service_fn};

use crate::error::root_cause;
use crate::gateway::{Socket, reach};
use crate::{ClusterId, Error};

/// An address that a client is given may be a load balancer's, and one connection there may lead to a node that is down.
pub const CONNECTIONS_PER_BALANCER: usize = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Only clears away dead connections. Requests leave a silent node long before.
const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// Holds the largest batch of answers, so that flow control never adds a round trip to a scan.
const WINDOW_BYTES: u32 = 8 << 20;

/// As `HOST:PORT`, however it was spelt.
pub(crate) fn tidy(address: &str) -> Result<String, Error> {
    let parsed = address.parse::<HostPort>();
    Ok(parsed
        .map_err(|how| Error::invalid(format!("{address:?} is not an address; {how}")))?
        .or_port(CLIENT_PORT))
}

fn endpoint(address: &str) -> Result<Endpoint, Error> {
    let endpoint = Endpoint::from_shared(format!("http://{}", tidy(address)?))
        .map_err(|error| Error::invalid(format!("{address:?} is not an address: {error}")))?;
    Ok(endpoint
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES))
}

type Dialled = BoxFuture<'static, io::Result<TokioIo<Socket>>>;

/// Each connection shows the certificate that is in the folder at the time.
fn connector(
    port: Port,
    tls: Option<Tls>,
    gateway: Option<Channel>,
) -> impl Service<Uri, Response = TokioIo<Socket>, Error = io::Error, Future = Dialled> {
    service_fn(move |uri: Uri| -> Dialled {
        let (tls, gateway) = (tls.clone(), gateway.clone());
        Box::pin(async move {
            let address = uri.authority().map_or("", |authority| authority.as_str());
            let socket = reach(address, gateway).await?;
            Ok(TokioIo::new(match tls {
                Some(tls) => {
                    // The last connection may have ended because the old certificate is revoked.
                    let renewed = tls.clone();
                    _ = tokio::task::spawn_blocking(move || renewed.reload()).await;
                    Box::pin(tls.connect(port, address, socket).await?)
                }
                None => socket,
            }))
        })
    })
}

/// Connects now, or says why not.
pub(crate) async fn dial(address: &str, tls: Option<Tls>) -> Result<Channel, String> {
    let endpoint = endpoint(address).map_err(|error| error.to_string())?;
    endpoint
        .connect_with_connector(connector(Port::Client, tls, None))
        .await
        .map_err(|error| root_cause(&error))
}

/// A channel to the node at `HOST:PORT`, which connects when it is used, and again if it breaks.
pub fn channel(address: &str, tls: Option<&Tls>) -> Result<Channel, Error> {
    channel_via(None, address, tls)
}

/// The same, but a member that cannot be dialled is reached through the node at the other end of `gateway`.
/// That takes the right to inspect the cluster.
pub fn channel_via(gateway: Option<Channel>, address: &str, tls: Option<&Tls>) -> Result<Channel, Error> {
    channel_to(Port::Client, gateway, address, tls)
}

pub(crate) fn channel_to(
    port: Port,
    gateway: Option<Channel>,
    address: &str,
    tls: Option<&Tls>,
) -> Result<Channel, Error> {
    Ok(endpoint(address)?.connect_with_connector_lazy(connector(port, tls.cloned(), gateway)))
}

/// A channel whose calls name their cluster, so that the nodes of any other refuse them.
pub type ClusterChannel = InterceptedService<Channel, MeantCluster>;

pub(crate) fn naming(cluster: Option<ClusterId>, channel: Channel) -> ClusterChannel {
    InterceptedService::new(channel, MeantCluster(cluster))
}

/// The admin service of whichever node has the address. Its calls have no deadline of their own.
pub fn admin(address: &str, tls: Option<&Tls>) -> Result<AdminClient<Channel>, Error> {
    Ok(AdminClient::new(channel(address, tls)?).max_decoding_message_size(ADMIN_BYTES_MAX))
}

/// The same, but if a cluster is given, a node of any other refuses each call.
pub fn admin_of(
    cluster: Option<ClusterId>,
    address: &str,
    tls: Option<&Tls>,
) -> Result<AdminClient<ClusterChannel>, Error> {
    Ok(admin_on(cluster, channel(address, tls)?))
}

/// The same, on a channel that is at hand.
pub fn admin_on(cluster: Option<ClusterId>, channel: Channel) -> AdminClient<ClusterChannel> {
    admin_over(naming(cluster, channel))
}

pub(crate) fn admin_over(channel: ClusterChannel) -> AdminClient<ClusterChannel> {
    AdminClient::new(channel).max_decoding_message_size(ADMIN_BYTES_MAX)
}
