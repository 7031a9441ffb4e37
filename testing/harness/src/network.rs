//! The network between nodes. Each advertises a proxy as its peer address, and calls from a loopback
//! address of its own, so each direction of each link can be spoiled by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const PIECE_BYTES: usize = 64 << 10;
const PIECES_IN_FLIGHT_MAX: usize = 256;
const RETRANSMISSION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Nothing arrives and nobody is told. What was sent arrives once the link heals.
    Silent,
    /// Connections are reset, and what was on them is lost.
    Reset,
    Delay(Duration),
    /// This many in a thousand pieces come late, and a quarter of those break their connection.
    Loss(u32),
}

/// By the machine that dials, and the one that it calls.
type Flaws = BTreeMap<(usize, usize), Flaw>;

#[derive(Default)]
pub struct Network {
    flaws: watch::Sender<Flaws>,
    proxies: JoinSet<()>,
}

pub fn address_of(machine: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 1, machine as u8 + 1)
}

impl Network {
    pub async fn add_proxy(&mut self, machine: usize, port: u16, peer_port: u16) -> Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener =
            listener.with_context(|| format!("port {port} is taken; choose another --base-port"))?;
        let flaws = self.flaws.subscribe();
        self.proxies.spawn(async move {
            while let Ok((caller, address)) = listener.accept().await {
                let IpAddr::V4(address) = address.ip() else { continue };
                let ends = (usize::from(address.octets()[3]) - 1, machine);
                tokio::spawn(Link { flaws: flaws.clone(), ends }.carry(caller, peer_port));
            }
        });
        Ok(())
    }

    /// Spoils what these machines send to those. A link that is cut stays cut.
    pub fn spoil(&self, senders: &[usize], receivers: &[usize], flaw: Flaw) {
        self.flaws.send_modify(|flaws| {
            for ends in senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))) {
                if !is_cut(flaws, ends) {
                    flaws.insert(ends, flaw);
                }
            }
        });
    }

    pub fn spoil_both_ways(&self, one: &[usize], other: &[usize], flaw: Flaw) {
        self.spoil(one, other, flaw);
        self.spoil(other, one, flaw);
    }

    pub fn heal(&self) {
        self.flaws.send_replace(Flaws::new());
    }

    /// Those of `machines` to which anything can get from `origin`, by way of each other.
    pub fn reach(&self, origin: usize, machines: &[usize]) -> BTreeSet<usize> {
        let (flaws, mut reached, mut frontier) =
            (self.flaws.borrow(), BTreeSet::from([origin]), vec![origin]);
        while let Some(from) = frontier.pop() {
            frontier.extend(machines.iter().filter(|&&to| !is_cut(&flaws, (from, to)) && reached.insert(to)));
        }
        reached
    }
}

fn is_cut(flaws: &Flaws, ends: (usize, usize)) -> bool {
    matches!(flaws.get(&ends), Some(Flaw::Silent | Flaw::Reset))
}

#[derive(Clone)]
struct Link {
    flaws: watch::Receiver<Flaws>,
    ends: (usize, usize),
}

impl Link {
    async fn carry(mut self, mut caller: TcpStream, peer_port: u16) -> io::Result<()> {
        self.passable().await?;
        let mut callee = TcpStream::connect((Ipv4Addr::LOCALHOST, peer_port)).await?;
        for stream in [&caller, &callee] {
            stream.set_nodelay(true)?;
            stream.set_zero_linger()?;
        }
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        tokio::select! {
            end = self.clone().forward(from_caller, to_callee) => end,
            end = self.forward(from_callee, to_caller) => end,
        }
    }

    async fn forward(mut self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>) -> io::Result<()> {
        let (sent, mut in_flight) = mpsc::channel(PIECES_IN_FLIGHT_MAX);
        let (flaws, ends) = (self.flaws.clone(), self.ends);
        let take = async move {
            let mut piece = vec![0; PIECE_BYTES];
            while let Ok(length @ 1..) = reader.read(&mut piece).await {
                let flaw = flaws.borrow().get(&ends).copied();
                let delay = match flaw {
                    Some(Flaw::Delay(delay)) => Some(delay),
                    Some(Flaw::Loss(share)) if fastrand::u32(..4000) < share => break,
                    Some(Flaw::Loss(share)) if fastrand::u32(..1000) < share => Some(RETRANSMISSION),
                    _ => None,
                };
                _ = sent.send((delay.map(|delay| Instant::now() + delay), piece[..length].to_vec())).await;
            }
            Ok(())
        };
        let give = async {
            while let Some((due, piece)) = in_flight.recv().await {
                if let Some(due) = due {
                    sleep_until(due).await;
                }
                self.passable().await?;
                writer.write_all(&piece).await?;
            }
            self.passable().await
        };
        tokio::try_join!(take, give).map(drop)
    }

    async fn passable(&mut self) -> io::Result<()> {
        let ends = self.ends;
        let flaws = self.flaws.wait_for(|flaws| flaws.get(&ends) != Some(&Flaw::Silent)).await;
        let open = flaws.is_ok_and(|flaws| !is_cut(&flaws, ends));
        open.then_some(()).ok_or(io::ErrorKind::ConnectionReset.into())
    }
}
