//! The one place where connections to nodes are set up.

use std::net::SocketAddr;
use std::time::Duration;
use std::{io, vec};

use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::rt::TokioIo;
use tessera_access::{Port, Secured, Tls};
use tessera_api::MeantCluster;
use tessera_api::limits::ADMIN_BYTES_MAX;
use tessera_api::pb::admin_client::AdminClient;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint, Uri};
use tower::util::ServiceFn;
use tower::{Service, service_fn};

use crate::error::root_cause;
use crate::{ClusterId, Error};

/// An address that a client is given may be a load balancer's, and one connection there may lead to a node that is down.
pub const CONNECTIONS_PER_BALANCER: usize = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Only clears away dead connections. Requests leave a silent node long before.
const KEEP_ALIVE: Duration = Duration::from_secs(5);
/// Holds the largest batch of answers, so that flow control never adds a round trip to a scan.
const WINDOW_BYTES: u32 = 8 << 20;

pub(crate) fn endpoint(address: &str) -> Result<Endpoint, Error> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"))
        .map_err(|_| Error::invalid(format!("{address:?} is not an address; write it as HOST:PORT")))?;
    Ok(endpoint
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES))
}

type Dialled = BoxFuture<'static, io::Result<TokioIo<Secured>>>;

/// Each connection shows the certificate that is in the folder at the time.
fn connector(
    tls: Tls,
) -> impl Service<Uri, Response = TokioIo<Secured>, Error = io::Error, Future = Dialled> {
    service_fn(move |uri: Uri| -> Dialled {
        let tls = tls.clone();
        Box::pin(async move {
            let address = uri.authority().map_or("", |authority| authority.as_str());
            let stream = tessera_access::dial(address).await?;
            stream.set_nodelay(true)?;
            tls.connect(Port::Client, address, stream).await.map(TokioIo::new)
        })
    })
}

type Resolve = fn(Name) -> BoxFuture<'static, io::Result<vec::IntoIter<SocketAddr>>>;

/// The usual one, but for its resolver, which panics when no thread can be made. Nodes are clients of each other too.
fn plain_connector() -> HttpConnector<ServiceFn<Resolve>> {
    let resolve: Resolve =
        |host| Box::pin(async move { Ok(tessera_access::resolve(&format!("{host}:0")).await?.into_iter()) });
    let mut connector = HttpConnector::new_with_resolver(service_fn(resolve));
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector
}

/// Connects now, or says why not.
pub(crate) async fn dial(address: &str, tls: Option<Tls>) -> Result<Channel, String> {
    let endpoint = endpoint(address).map_err(|error| error.to_string())?;
    let channel = match tls {
        Some(tls) => endpoint.connect_with_connector(connector(tls)).await,
        None => endpoint.connect_with_connector(plain_connector()).await,
    };
    channel.map_err(|error| root_cause(&error))
}

/// A channel to the node at `HOST:PORT`, which connects when it is used, and again if it breaks.
pub fn channel(address: &str, tls: Option<&Tls>) -> Result<Channel, Error> {
    Ok(match tls {
        Some(tls) => endpoint(address)?.connect_with_connector_lazy(connector(tls.clone())),
        None => endpoint(address)?.connect_with_connector_lazy(plain_connector()),
    })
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
    Ok(admin_over(naming(cluster, channel(address, tls)?)))
}

pub(crate) fn admin_over(channel: ClusterChannel) -> AdminClient<ClusterChannel> {
    AdminClient::new(channel).max_decoding_message_size(ADMIN_BYTES_MAX)
}
