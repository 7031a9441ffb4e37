//! One account for the memory that attempts pass through.
//!
//! Each use has a bound of its own, and together they come to gigabytes. A flood can reach them all at once, so shares
//! go by the sum. The larger a share is, the sooner it is refused, and those of a payment's size are the last.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use tessera_model::Instant;

use crate::Limits;
use crate::context::Context;
use crate::format::attempt::{Share, ShareId};

/// A share that takes more is *medium*. A transfer with two rows of history takes about half as much.
const SMALL_BYTES_MAX: usize = 1 << 10;
/// A request or a share that takes more is *large*.
const MEDIUM_BYTES_MAX: usize = 4 << 10;
/// A request is also in a packet to each holder, and in another whenever that is late.
const REQUEST_COPIES: usize = 8;
/// The bytes of small shares that a replica takes in each period whatever the account says. They are about sixty payments.
const SMALL_ALLOWANCE: usize = 32 << 10;

impl Limits {
    /// What the requests that a node coordinates may take, if one of this size is to join them.
    pub(super) fn request_room(&self, bytes: usize) -> usize {
        let large_room = self.request_bytes.min(self.bulk_bytes / REQUEST_COPIES);
        if bytes > MEDIUM_BYTES_MAX { large_room } else { self.request_bytes }
    }

    /// How much the account may hold if this share is to join it. A flood of one size leaves room for smaller shares.
    fn bulk_room(&self, share: &Share) -> usize {
        match bytes_per_rider(share) {
            _ if is_large(share) => self.bulk_bytes,
            bytes if bytes > SMALL_BYTES_MAX => self.bulk_bytes + self.bulk_bytes / 4,
            _ => self.bulk_bytes * 2,
        }
    }

    /// The bytes of medium shares that a replica takes in each period whatever the account says. A node has hundreds of replicas.
    fn medium_allowance(&self) -> usize {
        self.bulk_bytes >> 12
    }
}

pub(crate) fn is_large(share: &Share) -> bool {
    bytes_per_rider(share) > MEDIUM_BYTES_MAX
}

fn bytes_per_rider(share: &Share) -> usize {
    share.body.weight() / share.body.rider_count()
}

/// What a replica takes although its node's account is full. It may be full of smaller attempts, or of those that another
/// range keeps while it has no majority, and neither may keep the others out for good.
#[derive(Default)]
pub(crate) struct Reserve {
    period: u128,
    renewed_at: Instant,
    /// Of the medium and the small shares that were taken in this period.
    medium_bytes: usize,
    small_bytes: usize,
    draw: Draw,
    /// The winners that were taken while the node's records were full, until they are forgotten.
    pub winners: Vec<ShareId>,
}

impl Reserve {
    /// Says whether the account lets the share in, and charges the reserve if that takes it. `last_large` names the
    /// latest large share that the replica remembers.
    pub fn admit(
        &mut self,
        context: &Context,
        share: &Share,
        last_large: impl FnOnce() -> Option<ShareId>,
    ) -> bool {
        let room = context.limits.bulk_room(share);
        if bulk_bytes(context) <= room {
            return true;
        }
        // The draw is for those that a period has room for only one or a few of.
        if bytes_per_rider(share) <= SMALL_BYTES_MAX {
            self.renew(context, period(context, share.id));
            return spend(&mut self.small_bytes, SMALL_ALLOWANCE, share);
        }
        let is_drawn = self.is_drawn(context, share);
        if is_large(share) {
            is_drawn || is_room_free(context, share, last_large())
        } else {
            is_drawn || spend(&mut self.medium_bytes, context.limits.medium_allowance(), share)
        }
    }

    /// Enters a share that is short of room for the next draw, and says whether it has won the last.
    pub fn is_drawn(&mut self, context: &Context, share: &Share) -> bool {
        self.renew(context, period(context, share.id));
        share.route.len() > 1 && self.draw.enter(self.period, share)
    }

    /// The replica's own clock ends a period that an attempt from the far future began.
    fn renew(&mut self, context: &Context, period: u128) {
        let is_overdue = context.now() - self.renewed_at >= context.timing.large_share_period() * 2;
        if period > self.period || is_overdue {
            (self.period, self.renewed_at) = (period, context.now());
            (self.medium_bytes, self.small_bytes) = (0, 0);
            self.draw.close();
        }
    }
}

/// Says whether anything was left of the allowance, and charges the share to it if so.
fn spend(spent_bytes: &mut usize, allowance: usize, share: &Share) -> bool {
    let has_room = *spent_bytes <= allowance;
    if has_room {
        *spent_bytes += share.body.weight();
    }
    has_room
}

/// An attempt over several ranges needs room in all of them, and against steady streams of others it would hardly ever
/// be the first everywhere. So the routes that ask in one period draw lots for one more share in the next. All replicas
/// compute the same lots, so the lowest wins in each of its ranges, however often the others ask.
#[derive(Default)]
struct Draw {
    /// The lowest lot of this period, and its entrant.
    lowest: Option<(u64, u64)>,
    /// The entrant that won the last draw, until it has had its share.
    winner: Option<u64>,
}

impl Draw {
    /// Enters the share's route for the next draw, and says whether the share is the prize of the last.
    fn enter(&mut self, period: u128, share: &Share) -> bool {
        let entrant = FixedState::default().hash_one((&share.route[..], is_large(share)));
        let lot = (FixedState::default().hash_one((entrant, period)), entrant);
        self.lowest = Some(self.lowest.map_or(lot, |lowest| lowest.min(lot)));
        self.winner.take_if(|winner| *winner == entrant).is_some()
    }

    fn close(&mut self) {
        self.winner = self.lowest.take().map(|(_, entrant)| entrant).or(self.winner);
    }
}

/// A replica always has room for one large share.
fn is_room_free(context: &Context, share: &Share, last_large: Option<ShareId>) -> bool {
    last_large.is_none_or(|last| period(context, last) < period(context, share.id))
}

/// The room is free again in each period, so an attempt in doubt does not keep it. Periods go by the attempts' own times,
/// so they begin together in all ranges. Otherwise each try of a wide request would take the room that its next one needs.
fn period(context: &Context, id: ShareId) -> u128 {
    u128::from(id.attempt.time.0) / context.timing.large_share_period().as_nanos().max(1)
}

fn bulk_bytes(context: &Context) -> usize {
    let Context { memory, journal, burden, node, .. } = context;
    memory.bytes() + journal.pending_bytes() + burden.unsent_bytes() + node.spilling_bytes
}
