//! Reaching a member through another node, for operators who can dial only a load balancer.

use std::io;
use std::pin::{Pin, pin};
use std::time::Duration;

use futures_util::future::ready;
use futures_util::{StreamExt, TryStreamExt, stream};
use tessera_api::pb::TunnelRequest;
use tessera_api::pb::gateway_client::GatewayClient;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};
use tokio::time::timeout;
use tokio_util::io::{ReaderStream, StreamReader};
use tonic::Status;
use tonic::transport::Channel;

use crate::connect::CONNECTIONS_PER_BALANCER;

/// How long the member's own address is tried alone.
const HEAD_START: Duration = Duration::from_millis(100);
const PIECE_BYTES: usize = 16 << 10;

pub(crate) type Socket = Pin<Box<dyn Stream>>;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send {}
impl<S: AsyncRead + AsyncWrite + Send> Stream for S {}

/// Connects directly or through the gateway, whichever succeeds first. The error is that of the direct way.
pub(crate) async fn reach(address: &str, gateway: Option<Channel>) -> io::Result<Socket> {
    let mut direct = pin!(async {
        let stream = tessera_access::dial(address).await?;
        stream.set_nodelay(true)?;
        io::Result::<Socket>::Ok(Box::pin(stream))
    });
    let Some(gateway) = gateway else { return direct.await };
    let mut tunnelled = pin!(tunnel(address, gateway));
    let reached = match timeout(HEAD_START, &mut direct).await {
        Ok(reached) => reached,
        Err(_slow) => tokio::select! {
            biased;
            reached = &mut direct => reached,
            tunnel = &mut tunnelled => return if let Ok(tunnel) = tunnel { Ok(tunnel) } else { direct.await },
        },
    };
    match reached {
        Ok(socket) => Ok(socket),
        Err(error) => tunnelled.await.map_err(|_| error),
    }
}

/// If the gateway's own connection has broken, the next may lead to a node that is up.
async fn tunnel(address: &str, gateway: Channel) -> Result<Socket, Status> {
    for _ in 1..CONNECTIONS_PER_BALANCER {
        match open(address, gateway.clone()).await {
            Err(status) if std::error::Error::source(&status).is_some() => {}
            answer => return answer,
        }
    }
    open(address, gateway).await
}

async fn open(address: &str, gateway: Channel) -> Result<Socket, Status> {
    let (writer, written) = tokio::io::duplex(PIECE_BYTES);
    let answers = GatewayClient::new(gateway).tunnel(requests(address.into(), written)).await?;
    let reader = StreamReader::new(answers.into_inner().map_ok(|it| it.data).map_err(io::Error::other));
    Ok(Box::pin(tokio::io::join(reader, writer)))
}

fn requests(
    client_address: String,
    written: DuplexStream,
) -> impl futures_util::Stream<Item = TunnelRequest> + Send {
    let rest = ReaderStream::with_capacity(written, PIECE_BYTES)
        .filter_map(|data| ready(data.ok().map(|data| TunnelRequest { data, ..Default::default() })));
    stream::iter([TunnelRequest { client_address, ..Default::default() }]).chain(rest)
}
