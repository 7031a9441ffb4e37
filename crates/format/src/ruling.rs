//! What each range finds when it evaluates an attempt, and what follows from all that together.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tessera_model::{Epoch, Verdict};

/// What one range found when it evaluated its share. Every replica finds the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Part {
    Lone(RiderPart),
    /// Since cluster version 8.
    Bundle(Arc<[RiderPart]>),
}

/// What it found for one request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RiderPart {
    /// Something keeps the transaction from running, and from leaving an outcome.
    pub bar: Option<Bar>,
    pub failed_guard: Option<u16>,
    pub failed_operation: Option<u16>,
    /// The bytes of stored values that the guards read, counted until they are over the limit.
    pub guard_bytes: u32,
    /// Of the operations that cost anything, the entries of scans aside. [`Cost::FRAMES`] may come first.
    pub costs: SmallVec<[Cost; 2]>,
    /// A bit for each earlier rider that it took to commit, though the other range may yet fail that.
    pub assumes: u64,
}

/// What one operation takes of the limits that all the ranges of a transaction share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    pub operation: u16,
    pub read_bytes: u32,
    pub answer_bytes: u32,
}

impl Cost {
    /// Since cluster version 9. It stands in place of an operation, for what the answer takes with empty results.
    pub const FRAMES: u16 = u16::MAX;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bar {
    Recorded(Recorded),
    Reused,
    Stale,
    /// Since cluster version 8. The rider cannot run in its bundle, and needs an attempt of its own.
    Again,
}

/// What an outcome row says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    pub verdict: Verdict,
    pub epoch: Epoch,
}

/// What all the parts together say of one request.
pub type RiderRuling = Result<Verdict, Bar>;

/// What they say of an attempt. The first two kinds hold for every rider, and are encoded as a [`RiderRuling`] is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Result")]
pub enum Ruling {
    #[serde(rename = "Ok")]
    Ran(Verdict),
    #[serde(rename = "Err")]
    Barred(Bar),
    /// Since cluster version 8. They are not all the same. A thin pointer keeps every record small.
    Each(Arc<Vec<RiderRuling>>),
}

impl Default for Part {
    fn default() -> Self {
        Self::Lone(RiderPart::default())
    }
}

impl Part {
    pub fn riders(&self) -> &[RiderPart] {
        match self {
            Self::Lone(only) => std::slice::from_ref(only),
            Self::Bundle(riders) => riders,
        }
    }

    /// What it says of these riders, as if there were no others.
    pub fn slice(&self, riders: Range<usize>) -> Self {
        match self.riders().get(riders).unwrap_or_default() {
            [only] => Self::Lone(only.clone()),
            several => Self::Bundle(several.into()),
        }
    }

    pub fn answer_bytes(&self) -> usize {
        self.riders().iter().map(RiderPart::answer_bytes).sum()
    }
}

impl RiderPart {
    pub fn answer_bytes(&self) -> usize {
        self.costs_of_operations().iter().map(|cost| cost.answer_bytes as usize).sum()
    }

    #[inline]
    pub fn frames_bytes(&self) -> Option<usize> {
        self.costs
            .first()
            .filter(|cost| cost.operation == Cost::FRAMES)
            .map(|cost| cost.answer_bytes as usize)
    }

    pub fn costs_of_operations(&self) -> &[Cost] {
        &self.costs[usize::from(self.frames_bytes().is_some())..]
    }
}

impl Ruling {
    pub const COMMITTED: Self = Self::Ran(Verdict::Committed);

    pub fn of(&self, rider: usize) -> RiderRuling {
        match self {
            Self::Ran(verdict) => Ok(*verdict),
            Self::Barred(bar) => Err(*bar),
            Self::Each(riders) => riders.get(rider).copied().unwrap_or(Err(Bar::Again)),
        }
    }

    /// What it says of these riders, as if there were no others.
    pub fn slice(&self, riders: Range<usize>) -> Self {
        match self {
            Self::Each(_) => Vec::from_iter(riders.map(|rider| self.of(rider))).into(),
            Self::Ran(_) | Self::Barred(_) => self.clone(),
        }
    }
}

impl From<RiderRuling> for Ruling {
    #[inline]
    fn from(of_all: RiderRuling) -> Self {
        of_all.map_or_else(Self::Barred, Self::Ran)
    }
}

impl From<Vec<RiderRuling>> for Ruling {
    fn from(riders: Vec<RiderRuling>) -> Self {
        match &riders[..] {
            [first, others @ ..] if others.iter().all(|other| other == first) => Self::from(*first),
            _ => Self::Each(Arc::new(riders)),
        }
    }
}

/// The struct of version 7. A bundle leaves all but its first field empty.
#[derive(Default, Serialize, Deserialize)]
#[serde(rename = "Part")]
struct EncodedPart<'a> {
    bar: WidenedBar,
    failed_guard: Option<u16>,
    failed_operation: Option<u16>,
    guard_bytes: u32,
    costs: Cow<'a, SmallVec<[Cost; 2]>>,
}

#[derive(Default, Serialize, Deserialize)]
enum WidenedBar {
    #[default]
    None,
    Some(Bar),
    Bundle(Arc<[RiderPart]>),
}

impl Serialize for Part {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match *self {
            Self::Lone(RiderPart { bar, failed_guard, failed_operation, guard_bytes, ref costs, .. }) => {
                let (bar, costs) = (bar.map_or(WidenedBar::None, WidenedBar::Some), Cow::Borrowed(costs));
                EncodedPart { bar, failed_guard, failed_operation, guard_bytes, costs }
            }
            Self::Bundle(ref riders) => {
                EncodedPart { bar: WidenedBar::Bundle(riders.clone()), ..EncodedPart::default() }
            }
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Part {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let EncodedPart { bar, failed_guard, failed_operation, guard_bytes, costs } =
            EncodedPart::deserialize(deserializer)?;
        let bar = match bar {
            WidenedBar::None => None,
            WidenedBar::Some(bar) => Some(bar),
            WidenedBar::Bundle(riders) => return Ok(Self::Bundle(riders)),
        };
        let costs = costs.into_owned();
        Ok(Self::Lone(RiderPart { bar, failed_guard, failed_operation, guard_bytes, costs, assumes: 0 }))
    }
}
