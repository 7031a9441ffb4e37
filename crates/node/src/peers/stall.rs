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
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Break, PATIENCE, beat_after};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Linux may put off an acknowledgement for this long.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
const DIAL_PAUSE_MIN: Duration = Duration::from_millis(20);
/// Beyond that, the pause is this part of the stall so far, so that a dead machine costs few dials.
const DIAL_PAUSE_PARTS: u32 = 8;

pub struct Path {
    socket: RawFd,
    peer: SocketAddr,
    /// Of the handshake, which no acknowledgement that was put off has lengthened.
    first_round_trip: Duration,
}

impl Path {
    /// The stream must be new, and stay open for as long as this is used.
    pub fn of(stream: &TcpStream) -> io::Result<Self> {
        let socket = stream.as_raw_fd();
        let first_round_trip = Duration::from_micros(tcp_info(socket)?.tcpi_rtt.into());
        Ok(Self { socket, peer: stream.peer_addr()?, first_round_trip })
    }

    /// Ends well once all that was written is acknowledged. All paths look on a common beat, from `first_beat` on.
    pub async fn watch(&self, first_beat: Instant) -> Result<(), Break> {
        let mut since = None;
        loop {
            sleep_until(beat_after(first_beat, LOOK_EVERY, Duration::from_millis(1))).await;
            let (now, mut info) = (Instant::now(), tcp_info(self.socket)?);
            if info.tcpi_unacked == 0 {
                return Ok(());
            }
            since.take_if(|since| !is_unanswered_for(&info, now - *since));
            let since = *since.get_or_insert(now);
            // A crowded machine answers ever later, and dials would only crowd it more.
            let lately = Duration::from_micros(info.tcpi_rtt.into()).saturating_sub(ACKNOWLEDGEMENT_DELAY);
            let round_trip = self.first_round_trip.max(lately);
            while let stall = since.elapsed()
                && stall >= (ACKNOWLEDGEMENT_DELAY + round_trip) * 2
                && is_unanswered_for(&info, stall)
            {
                if stall >= PATIENCE {
                    return Err(Break::Silent);
                }
                let next = Instant::now() + DIAL_PAUSE_MIN.max(stall / DIAL_PAUSE_PARTS) + round_trip * 2;
                match timeout_at(next, TcpStream::connect(self.peer)).await {
                    Ok(Ok(stream)) => return Err(Break::Bypassed(stream)),
                    _ => sleep_until(next).await,
                }
                info = tcp_info(self.socket)?;
            }
        }
    }
}

fn is_unanswered_for(info: &libc::tcp_info, time: Duration) -> bool {
    info.tcpi_unacked > 0 && u128::from(info.tcpi_last_ack_recv) >= time.as_millis()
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
