//! The services in front of a node: `Store` and `Admin` over gRPC, and the door of the HTTP port.
//!
//! They check who is calling, translate and pass on. What becomes of a request is the node's to say.

mod admin;
mod caller;
mod door;
mod http;
mod oversized;
pub mod process;
mod store;
mod stream;

use std::io;
use std::time::Duration;

use futures_util::stream::unfold;
use tessera_access::{Port, Tls};
use tessera_api::limits::{ADMIN_BYTES_MAX, REQUEST_BATCH_BYTES_MAX};
use tessera_api::pb;
use tessera_api::pb::admin_server::AdminServer;
use tessera_api::pb::store_server::StoreServer;
use tessera_node::Handle;
use tessera_protocol::map::Profile;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::transport::Server;
use tonic_reflection::server::Builder as Reflection;
use tower::util::MapResponseLayer;

use self::admin::AdminService;
pub use self::caller::AUDIT;
use self::caller::Caller;
use self::door::Door;
pub use self::http::restrict;
use self::store::StoreService;

/// A whole batch fits in a stream's window, so a sender never waits in the middle of one.
const STREAM_WINDOW_BYTES: u32 = REQUEST_BATCH_BYTES_MAX as u32;
const CONNECTION_WINDOW_BYTES: u32 = 4 * STREAM_WINDOW_BYTES;
const FRAME_BYTES_MAX: u32 = 256 << 10;
const CALLS_PER_CONNECTION_MAX: u32 = 4096;
/// Frees the streams of clients that vanished without closing their connection.
const KEEPALIVE: Duration = Duration::from_secs(30);

pub struct Listeners {
    pub client: TcpListener,
    pub http: TcpListener,
    /// Without it, whoever reaches a port may do everything.
    pub tls: Option<Tls>,
}

/// Serves until `stop` is cancelled and the calls under way are answered.
pub async fn serve(
    node: Handle,
    profile: Profile,
    listeners: Listeners,
    pages: axum::Router,
    stop: CancellationToken,
) -> io::Result<()> {
    let routes = pages.into_make_service_with_connect_info::<Caller>();
    let http = axum::serve(Door::new(listeners.http, Port::Http, listeners.tls.clone()), routes)
        .with_graceful_shutdown(stop.clone().cancelled_owned());

    let store = StoreService { node: node.clone(), stop: stop.clone() };
    let admin = AdminService { node, profile, stop: stop.clone() };
    let door = Door::new(listeners.client, Port::Client, listeners.tls);
    let connections = unfold(door, async |mut door| Some((io::Result::Ok(door.next().await), door)));
    let reflection = || Reflection::configure().register_encoded_file_descriptor_set(pb::DESCRIPTORS);
    let grpc = Server::builder()
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES_MAX)
        .max_concurrent_streams(CALLS_PER_CONNECTION_MAX)
        // Clients that hedge or have short deadlines cancel many calls, and must keep their connection.
        .http2_max_pending_accept_reset_streams(Some(CALLS_PER_CONNECTION_MAX as usize))
        .http2_keepalive_interval(Some(KEEPALIVE))
        .layer(MapResponseLayer::new(oversized::reject))
        .add_service(StoreServer::new(store).max_decoding_message_size(REQUEST_BATCH_BYTES_MAX))
        .add_service(AdminServer::new(admin).max_decoding_message_size(ADMIN_BYTES_MAX))
        .add_service(reflection().build_v1().map_err(io::Error::other)?)
        .add_service(reflection().build_v1alpha().map_err(io::Error::other)?)
        .serve_with_incoming_shutdown(connections, stop.cancelled());

    tokio::try_join!(http.into_future(), async { grpc.await.map_err(io::Error::other) }).map(drop)
}
