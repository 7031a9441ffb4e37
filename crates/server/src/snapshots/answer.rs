//! The answer to one read of a snapshot, which joins the pages of any number of ranges.

use std::time::{Duration, Instant};

use tessera_api::encode::{Encode, Sink};
use tessera_node::Handle;
use tessera_protocol::snapshot::{
    PinnedPage, Selection, SnapshotAnswer, SnapshotFailure, SnapshotId, SnapshotRequest,
};

/// An answer takes no further page once it has so much.
pub const ANSWER_BYTES: usize = 1 << 20;
/// About as many of the smallest rows fit into that.
pub const ANSWER_ROWS_MAX: u64 = 1 << 16;
/// An answer waits for no further page after so long. Its caller would take the node for slow.
pub const GATHERING: Duration = Duration::from_millis(20);

/// A [`pb::ReadSnapshotResponse`](tessera_api::pb::ReadSnapshotResponse).
pub struct Answer {
    pages: Vec<PinnedPage>,
    bytes: usize,
    /// Its span is empty at the end.
    pub rest: Selection,
}

impl Answer {
    pub fn new(selection: Selection) -> Self {
        Self { pages: vec![], bytes: 0, rest: selection }
    }

    /// Reads one page after another.
    pub async fn read(node: &Handle, id: SnapshotId, selection: Selection) -> Result<Self, SnapshotFailure> {
        let (mut answer, began) = (Self::new(selection), Instant::now());
        while answer.wants_more() && (answer.is_empty() || began.elapsed() < GATHERING) {
            let page = read_page(node, id, answer.rest.clone()).await?;
            answer.rest.rows_max = answer.rest.rows_max.saturating_sub(page.rows().count() as u32);
            answer.add(page);
        }
        Ok(answer)
    }

    /// The page must be the next.
    pub fn add(&mut self, page: PinnedPage) {
        self.rest.span = self.rest.beyond(&page.edge);
        self.bytes += page.bytes();
        self.pages.push(page);
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn wants_more(&self) -> bool {
        !self.rest.span.is_empty() && self.rest.rows_max > 0 && self.bytes < ANSWER_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn rows(&self) -> usize {
        self.pages.iter().flat_map(PinnedPage::rows).count()
    }
}

pub async fn read_page(
    node: &Handle,
    id: SnapshotId,
    selection: Selection,
) -> Result<PinnedPage, SnapshotFailure> {
    match node.ask_snapshot(id, SnapshotRequest::Read(selection)).await? {
        SnapshotAnswer::Page(page) => Ok(page),
        other => unreachable!("a read ends in {other:?}"),
    }
}

impl Encode for Answer {
    fn encode(&self, to: &mut impl Sink) {
        let rows = self.pages.iter().flat_map(PinnedPage::rows);
        rows.for_each(|row| to.message(1, &row));
        if !self.rest.span.is_empty() {
            to.message(2, &Rest(&self.rest));
        }
    }
}

/// A [`pb::Scan`](tessera_api::pb::Scan).
struct Rest<'a>(&'a Selection);

impl Encode for Rest<'_> {
    fn encode(&self, to: &mut impl Sink) {
        to.bytes(1, &self.0.span.start);
        to.bytes(2, &self.0.span.end);
        to.number(4, self.0.reverse);
    }
}
