//! A node's side of `tessera range mend`.
//!
//! The store is asked directly, since a halted range executes nothing. The state machine takes rows only if its replica has
//! not changed since the store found that they fit.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_model::{Cell, Position, RangeId, Row, Span};
use tessera_protocol::disk::{Completion, ReadId, ReadWork};
use tessera_protocol::mend::{Flaws, Mend, MendRefusal};
use tessera_store::Store;
use tokio::time::{sleep, timeout};

use crate::{Handle, NotRunning};

const PAGE_BYTES: usize = 1 << 20;
const POLL: Duration = Duration::from_millis(20);
const STORE_PATIENCE: Duration = Duration::from_secs(10);

/// A cell, and the row that it should have.
pub type Change = (Cell, Option<Row>);
type Result<T> = std::result::Result<T, MendError>;

#[derive(Debug, thiserror::Error)]
pub enum MendError {
    #[error(transparent)]
    NotRunning(#[from] NotRunning),
    #[error("it holds no replica of the range")]
    NoReplica,
    #[error("it has no rows of some of those keys")]
    Gap,
    #[error("its rows have changed meanwhile")]
    Outdated,
    #[error("it has applied a transaction that read the wrong row of {}", .0.escape_ascii())]
    Used(tessera_model::Key),
    #[error("its store is slow to take its writes")]
    Slow,
    #[error(transparent)]
    Store(#[from] tessera_store::Error),
}

/// The spans that some of the offered rows make add up, and those rows.
#[derive(Default)]
pub struct Fit {
    pub spans: Vec<Span>,
    pub changes: BTreeMap<Cell, Option<Row>>,
}

pub struct Mending<'a> {
    pub node: &'a Handle,
    pub range: RangeId,
}

impl Mending<'_> {
    pub async fn flaws(&self) -> Result<Flaws> {
        let range = self.range;
        self.node.call(move |node| node.flaws(range)).await?.ok_or(MendError::NoReplica)
    }

    /// The next rows as the store has them, right or wrong, and where the rest begins.
    pub async fn read(&self, span: Span, cursor: Option<Cell>) -> Result<(Vec<(Cell, Row)>, Option<Cell>)> {
        if self.flaws().await?.gaps.iter().any(|gap| gap.overlaps(&span)) {
            return Err(MendError::Gap);
        }
        let work = ReadWork::Cells { id: ReadId(0), span, cursor, bytes: PAGE_BYTES };
        match self.node.on_disk(|disk| disk.store.read(work)).await?? {
            Completion::Cells { rows, cursor, .. } => Ok((rows, cursor)),
            other => unreachable!("cells were asked for, and {other:?} came"),
        }
    }

    pub async fn fit(&self, spans: Vec<Span>, offer: Vec<Change>) -> Result<Fit> {
        Ok(self.node.on_disk(move |disk| fit(&disk.store, spans, &offer)).await??)
    }

    /// Takes the rows that make all these spans add up, and returns once the store has them.
    pub async fn mend(&self, spans: Vec<Span>, offer: Vec<Change>, is_forced: bool) -> Result<Fit> {
        let as_of = self.stored().await?;
        let fit = self.fit(spans.clone(), offer).await?;
        if fit.spans != spans {
            return Err(MendError::Outdated);
        }
        let rows = fit.changes.clone().into_iter().collect();
        let mend = Mend { range: self.range, as_of, spans, rows, is_forced };
        self.node.call(|node| node.mend(mend)).await?.map_err(|refusal| match refusal {
            MendRefusal::Outdated => MendError::Outdated,
            MendRefusal::Used(key) => MendError::Used(key),
        })?;
        self.stored().await.map(|_| fit)
    }

    async fn stored(&self) -> Result<Position> {
        let wait = async {
            loop {
                match self.flaws().await?.as_of {
                    Some(position) => return Ok(position),
                    None => sleep(POLL).await,
                }
            }
        };
        timeout(STORE_PATIENCE, wait).await.map_err(|_| MendError::Slow)?
    }
}

fn fit(store: &Store, spans: Vec<Span>, offer: &[Change]) -> std::result::Result<Fit, tessera_store::Error> {
    let mut fit = Fit::default();
    for span in spans {
        if let Some(values) = store.fit(&span, offer.to_vec())?
            && let Some(outcomes) = store.fit(&span.listing(), offer.to_vec())?
        {
            fit.changes.extend(values.into_iter().chain(outcomes));
            fit.spans.push(span);
        }
    }
    Ok(fit)
}
