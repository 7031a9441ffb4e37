//! One `Tunnel` call: a TCP connection to another member's client port, for a caller that cannot dial it.
//!
//! The node passes bytes on and vouches for nothing. It dials no address but those of the members in its map.

use std::future::poll_fn;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessera_api::pb;
use tessera_map::Map;
use tessera_node::Handle;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tonic::Status;

use crate::Caller;
use crate::grpc::Call;

const DIAL_TIME_MAX: Duration = Duration::from_secs(2);
const PIECE_BYTES: usize = 16 << 10;

pub async fn tunnel(call: &mut Call, caller: &Caller, node: &Handle) -> Result<(), Status> {
    let address = decode(call.only_message().await?)?.client_address;
    let has_it = |map: &Map| map.members().any(|member| *member.profile.client_address == address);
    if !node.map().borrow().as_ref().is_some_and(has_it) {
        return Err(Status::not_found("no member has that client address"));
    }
    let _socket =
        caller.account().charge_socket().ok_or_else(|| broken("the caller holds too many sockets"))?;
    let dialled = call.attend(timeout(DIAL_TIME_MAX, tessera_access::dial(&address))).await?;
    let mut member = dialled.map_err(broken)?.map_err(broken)?;
    member.set_nodelay(true).map_err(broken)?;
    let (mut piece, _charge) = (vec![0; PIECE_BYTES], caller.account().charge(PIECE_BYTES));
    loop {
        poll_fn(|context| {
            call.listen(context)?;
            call.outgoing.poll_room(context)
        })
        .await?;
        tokio::select! {
            message = call.next_message() => {
                let Some(message) = message? else { return Ok(()) };
                call.attend(member.write_all(&decode(message)?.data)).await?.map_err(broken)?;
            }
            read = member.read(&mut piece) => match read.map_err(broken)? {
                0 => return Ok(()),
                bytes => {
                    let data = Bytes::copy_from_slice(&piece[..bytes]);
                    call.outgoing.send(&pb::TunnelResponse { data }.encode_to_vec().as_slice())?;
                }
            },
        }
    }
}

fn decode(message: Bytes) -> Result<pb::TunnelRequest, Status> {
    Message::decode(message).map_err(|error| Status::invalid_argument(error.to_string()))
}

fn broken(cause: impl ToString) -> Status {
    Status::unavailable(cause.to_string())
}
