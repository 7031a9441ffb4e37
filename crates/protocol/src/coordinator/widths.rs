//! How many ranges each scan of a request reaches.
//!
//! A read begins narrow, and while any scan comes up short, all are widened. Only when the limits allow no more do the others
//! give up the ranges that they did not need. So it fails for its reach only if it must go over the limits.

use tessera_map::Map;

use super::reach::Reach;
use crate::Body;

/// How many ranges a read-only scan tries first, and by what factor it widens.
const SCAN_WIDTH: usize = 4;
/// Each of those ranges reads and sends whole pages. Beyond this many entries, a second attempt costs less.
const SPARE_ENTRIES_MAX: u32 = 2000;

pub(super) enum Widths {
    First(usize),
    Widened(usize),
    /// By the index of the operation.
    Each(Box<[usize]>),
}

/// What an attempt has shown of a scan.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    /// So many pieces gave its page.
    Met(usize),
    More,
}

impl Widths {
    /// A transaction that writes cannot be run again, so its scans reach all their ranges at once.
    pub fn first(request: &Body) -> Self {
        Self::First(if request.writes() {
            usize::MAX
        } else if request.scans().map(|scan| scan.limit).fold(0, u32::saturating_add) > SPARE_ENTRIES_MAX {
            1
        } else {
            SCAN_WIDTH
        })
    }

    pub fn of(&self, scan: u16) -> usize {
        match self {
            Self::First(width) | Self::Widened(width) => *width,
            Self::Each(widths) => widths[usize::from(scan)],
        }
    }

    /// Narrows the widest scans of a read until all are within the limits, as they are when each has one range.
    pub fn fit(&mut self, request: &Body, map: &Map) -> Reach {
        let reach = Reach::of(request, map, self);
        if reach.excessive.is_none() || request.writes() {
            return reach;
        }
        let caps = Vec::from_iter(1..=tessera_model::RANGES_MAX);
        let widest = caps.partition_point(|&cap| self.capped(cap).fits(request, map));
        *self = self.capped(widest.max(1));
        Reach::of(request, map, self)
    }

    /// For the next attempt. `None` if the scans that need more cannot each have even one more range.
    pub fn widened(&self, needs: &[Need], request: &Body, map: &Map) -> Option<Self> {
        if let Self::First(width) | Self::Widened(width) = *self
            && Self::Widened(width + 1).fits(request, map)
        {
            return Some(Self::Widened(width * SCAN_WIDTH));
        }
        let by = |widen: fn(usize) -> usize, shrinks: bool| {
            let width = |(scan, need): (u16, &Need)| match *need {
                Need::Met(pieces) if shrinks => pieces.clamp(1, self.of(scan)),
                Need::Met(_) => self.of(scan),
                Need::More => widen(self.of(scan)),
            };
            Self::Each((0..).zip(needs).map(width).collect())
        };
        // Rows change between attempts, so a scan may yet need the ranges that it has to spare.
        Some(by(|width| width * SCAN_WIDTH, false)).filter(|roomy| roomy.fits(request, map)).or_else(|| {
            by(|width| width + 1, true).fits(request, map).then(|| by(|width| width * SCAN_WIDTH, true))
        })
    }

    fn fits(&self, request: &Body, map: &Map) -> bool {
        Reach::of(request, map, self).excessive.is_none()
    }

    fn capped(&self, cap: usize) -> Self {
        match self {
            Self::First(width) => Self::First(cap.min(*width)),
            Self::Widened(width) => Self::Widened(cap.min(*width)),
            Self::Each(widths) => Self::Each(widths.iter().map(|&width| cap.min(width)).collect()),
        }
    }
}
