//! Finds out at once when a path that dropped every packet works again.
//!
//! TCP doubles its pause after each loss, so it may leave a connection stalled for longer again than the outage lasted.
//! A sender therefore keeps dialling beside a connection whose packets go unacknowledged, and takes whichever answers first.
//! It is the peer's kernel that acknowledges, so a peer that is merely busy or frozen is not dialled again.

#![expect(unsafe_code, reason = "none of our libraries reads TCP_INFO")]

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep_until, timeout_at};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Twice as long as Linux may put off an acknowledgement.
const STALL_MIN: Duration = Duration::from_millis(80);
const DIAL_PAUSE_MIN: Duration = Duration::from_millis(20);
/// Beyond that, the pause is this part of the stall so far, so that a dead machine costs few dials.
const DIAL_PAUSE_PARTS: u32 = 8;

pub struct Path {
    socket: RawFd,
    peer: SocketAddr,
    /// Of the handshake, which no acknowledgement that was put off has lengthened.
    round_trip: Duration,
}

impl Path {
    /// The stream must be new, and stay open for as long as this is used.
    pub fn of(stream: &TcpStream) -> io::Result<Self> {
        let socket = stream.as_raw_fd();
        let round_trip = Duration::from_micros(tcp_info(socket)?.tcpi_rtt.into());
        Ok(Self { socket, peer: stream.peer_addr()?, round_trip })
    }

    /// A new connection that has got through while this one is stalled. All paths look on a common beat, from `first_beat` on.
    pub async fn bypass(self, first_beat: Instant) -> TcpStream {
        let mut beat = interval_at(first_beat, LOOK_EVERY);
        beat.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut since = None;
        loop {
            beat.tick().await;
            let now = Instant::now();
            since = since.into_iter().chain([now]).find(|&since| self.is_unanswered_for(now - since));
            while let Some(stall) = since.map(|since| since.elapsed())
                && stall >= STALL_MIN + self.round_trip * 2
                && self.is_unanswered_for(stall)
            {
                let next =
                    Instant::now() + DIAL_PAUSE_MIN.max(stall / DIAL_PAUSE_PARTS) + self.round_trip * 2;
                match timeout_at(next, TcpStream::connect(self.peer)).await {
                    Ok(Ok(stream)) => return stream,
                    _ => sleep_until(next).await,
                }
            }
        }
    }

    fn is_unanswered_for(&self, time: Duration) -> bool {
        tcp_info(self.socket).is_ok_and(|info| {
            info.tcpi_unacked > 0 && u128::from(info.tcpi_last_ack_recv) >= time.as_millis()
        })
    }
}

fn tcp_info(socket: RawFd) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct is only numbers, and the kernel writes no more than `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        match libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
        {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
