//! One task for each peer that has recently been sent something: it dials, writes, and dials again.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tessera_access::Port;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::either::Either;
use tracing::{error, info, warn};

use super::frames::Frames;
use super::gate::Signer;
use super::outbox::Link;
use super::socket::Socket;
use super::stall::Path;
use super::wire::{self, Newest, Stream};
use super::{Break, DISMISSAL, IDLE_MAX, PATIENCE, Recipient, Shared, is_receipt_due};
use crate::Meter;

const BACKOFF_MIN: Duration = Duration::from_millis(5);
const BACKOFF_MAX: Duration = Duration::from_millis(200);
/// A peer that was given up as silent has missed messages anyway, and catches up by cheaper means than old ones. So on its
/// return it gets only those of this last while, which include a probe (journal/decisions/fewer-segments.md).
const FRESH: Duration = Duration::from_millis(250);
/// One write takes no more messages once it has this much, so that the rest can still be dropped.
const WRITE_BYTES: usize = 1 << 20;

pub async fn serve<R: Recipient>(link: Arc<Link<R::Message>>, shared: Arc<Shared<R>>) {
    let peer = &*link.address;
    // `None` while the peer is thought to be reachable.
    let mut backoff: Option<Duration> = None;
    let mut frames = Frames::new();
    let (mut bypass, mut was_silent) = (None, false);
    loop {
        let end =
            match timeout(PATIENCE, dial(peer, bypass.take(), &shared)).await.unwrap_or(Err(Break::Silent)) {
                Ok((stream, path, newest, signer)) => {
                    shared.meters.add(Meter::ConnectionsOpened, 1);
                    if backoff.take().is_some() {
                        info!(peer, "reached a peer again");
                    }
                    if std::mem::take(&mut was_silent) {
                        shared.outbox.drop_older_than(&link, FRESH);
                    }
                    pump(
                        stream,
                        || path.watch(shared.first_beat),
                        newest,
                        signer.as_ref(),
                        &link,
                        &mut frames,
                        &shared,
                    )
                    .await
                }
                Err(reason) => {
                    shared.outbox.discard(&link);
                    frames = Frames::new();
                    Err(reason)
                }
            };
        if let Err(Break::Bypassed(stream)) = end {
            bypass = Some(stream);
            continue;
        } else if let Err(reason) = end {
            was_silent |= matches!(reason, Break::Silent);
            shared.recipient.unreachable(&link.address);
            if backoff.is_none() {
                warn!(peer, "cannot reach a peer: {reason}");
            }
            sleep(*backoff.insert(backoff.map_or(BACKOFF_MIN, |last| BACKOFF_MAX.min(last * 2)))).await;
            let next_message = async {
                while shared.outbox.is_empty(&link) {
                    link.arrival.notified().await;
                }
            };
            _ = timeout(IDLE_MAX, next_message).await;
        }
        if shared.outbox.retire(&link) {
            return;
        }
    }
}

async fn dial<R: Recipient>(
    peer: &str,
    connected: Option<TcpStream>,
    shared: &Shared<R>,
) -> Result<(impl Stream + use<R>, Path, Newest, Option<Signer>), Break> {
    let stream = match connected {
        Some(stream) => stream,
        None => keep_dialling(|| tessera_access::dial(peer)).await?,
    };
    let path = Path::of(&stream)?;
    stream.set_nodelay(true)?;
    // Hanging up then drops what the kernel still holds, which would otherwise arrive stale.
    stream.set_zero_linger()?;
    let stream = Socket::new(stream);
    let (mut stream, signer) = match &shared.tls {
        Some(tls) => {
            let stream = tls.connect(Port::Peer, peer, stream).await.map_err(Break::Handshake)?;
            let signer = Signer::of(&stream)?;
            (Either::Left(stream), Some(signer))
        }
        None => (Either::Right(stream), None),
    };
    shared.gate.check_addressee(signer.as_ref())?;
    let newest = wire::greet(&mut stream, shared.gate.cluster(), shared.gate.version()).await?;
    Ok((stream, path, newest, signer))
}

/// TCP repeats an unanswered dial only after a second or two, and a peer whose machine has just booted would take this node
/// for absent meanwhile. So short dials follow each other beside the first, as often as a peer that refuses is dialled.
/// Only the first can fail, and it is kept, since a slow path or name server needs all its time.
pub async fn keep_dialling<T, F: Future<Output = io::Result<T>>>(dial: impl Fn() -> F) -> io::Result<T> {
    let beside = async {
        sleep(BACKOFF_MAX).await;
        loop {
            let next = Instant::now() + BACKOFF_MAX;
            match timeout_at(next, dial()).await {
                Ok(Ok(stream)) => return stream,
                _ => sleep_until(next).await,
            }
        }
    };
    tokio::select! {
        biased;
        first = dial() => first,
        stream = beside => Ok(stream),
    }
}

/// Writes messages as they come. Returns `Ok` when no packet has come for a long time. Other messages do not count,
/// since a node that they reach by mistake cannot tell, and the name would never be looked up again.
pub async fn pump<R: Recipient, W: Future<Output = Result<(), Break>>>(
    stream: impl Stream,
    watch: impl Fn() -> W,
    newest: Newest,
    signer: Option<&Signer>,
    link: &Link<R::Message>,
    frames: &mut Frames,
    shared: &Shared<R>,
) -> Result<(), Break> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    frames.rewind();
    let mut writing = !frames.are_written();
    let mut receipts = [0; 16];
    let (mut owed_receipt, mut last_packet) = (false, Instant::now());
    let (mut timer, mut acknowledgement) = (pin!(sleep(IDLE_MAX)), pin!(watch()));
    let (mut taken_bytes, mut is_watched) = (frames.unwritten_bytes(), false);
    loop {
        if !writing {
            frames.trim();
            if fill(frames.bytes.get_mut(), link, shared) {
                last_packet = Instant::now();
            }
            writing = !frames.are_written();
            taken_bytes += frames.unwritten_bytes();
        }
        // After the messages were taken, so that the map is as new as any that they tell of.
        shared.gate.check_addressee(signer)?;
        crate::vmclock::end_if_restored();
        newest.check(shared.gate.version())?;
        is_watched |= writing;
        if !owed_receipt && is_receipt_due(taken_bytes - frames.unwritten_bytes()..taken_bytes) {
            owed_receipt = true;
            timer.as_mut().reset(shared.beat_after(PATIENCE));
        }
        tokio::select! {
            biased;
            read = reader.read(&mut receipts) => {
                let read = &receipts[..read?];
                shared.gate.check_addressee(signer)?;
                if read.is_empty() {
                    return Err(Break::Closed);
                }
                if signer.is_some() && read.contains(&DISMISSAL) {
                    shared.recipient.dismissed();
                    return Err(Break::Dismissed);
                }
                owed_receipt = false;
                timer.as_mut().reset(shared.beat_after(IDLE_MAX));
            }
            () = &mut timer => match IDLE_MAX.checked_sub(last_packet.elapsed()) {
                _ if owed_receipt => return Err(Break::Silent),
                None | Some(Duration::ZERO) => return Ok(()),
                Some(left) => timer.as_mut().reset(shared.beat_after(left)),
            },
            written = async { writer.write_all_buf(&mut frames.bytes).await?; writer.flush().await }, if writing => {
                written?;
                writing = false;
            }
            () = link.arrival.notified(), if !writing => {
                if !owed_receipt && last_packet.elapsed() >= IDLE_MAX {
                    return Ok(());
                }
            }
            acknowledged = &mut acknowledgement, if is_watched => {
                acknowledged?;
                acknowledgement.set(watch());
                is_watched = false;
            }
        }
    }
}

/// Returns whether there was a packet among the messages.
fn fill<R: Recipient>(frames: &mut Vec<u8>, link: &Link<R::Message>, shared: &Shared<R>) -> bool {
    let (messages, start) = (shared.outbox.take(link, WRITE_BYTES), frames.len());
    shared.meters.add(Meter::EnvelopesSent, messages.len());
    let has_packet = messages.iter().any(|message| R::addressee(message).is_some());
    for message in messages {
        if let Err(reason) = wire::encode(&message, frames) {
            error!(peer = &*link.address, "dropped an envelope: {reason}");
        }
    }
    shared.meters.add(Meter::PeerBytesSent, frames.len() - start);
    has_packet
}
