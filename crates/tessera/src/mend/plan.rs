//! The changes that would mend one replica: finding them, showing them, making them, and reading them back.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use serde_json::{Value, json};
use tessera_api::pb;
use tessera_model::{Key, RequestId, Span, Version};
use tessera_protocol::Evidence;
use tonic::{Code, Status};

use super::replica::{Replica, Rows, weight};
use crate::exit::Exit;
use crate::output::{count, escape, note};

/// All that one fellow offers goes into one call, and what fits into one record of the journal.
const OFFER_BYTES_MAX: usize = 16 << 20;
/// For each replica. `--json` has all, and those that go back are always shown.
const LINES_MAX: usize = 50;

pub struct Plan<'a> {
    replica: &'a Replica,
    mended: Vec<pb::KeySpan>,
    unmended: Vec<pb::KeySpan>,
    /// By their listed keys.
    changes: BTreeMap<Bytes, Change<'a>>,
    /// The values on which a fellow differs where no rows fit. The wrong ones are likely among them.
    suspects: BTreeMap<Bytes, Change<'a>>,
}

struct Change<'a> {
    old: Option<pb::StoredRow>,
    new: pb::StoredRow,
    giver: &'a str,
}

/// Finding it.
impl<'a> Plan<'a> {
    pub async fn make(replica: &'a Replica, all: &'a [Replica]) -> Result<Self> {
        let unmended = replica.flawed_spans().cloned().collect();
        let mut plan =
            Self { replica, mended: vec![], unmended, changes: BTreeMap::new(), suspects: BTreeMap::new() };
        let ours = plan.read(replica).await.map_err(|status| plan.failure(&status, Exit::Unreachable))?;
        for fellow in all.iter().filter(|it| it.id != replica.id) {
            if !plan.mends_all()
                && let Err(status) = plan.try_rows_of(fellow, &ours).await
            {
                note(format_args!(
                    "{} gives {} no rows: {}",
                    fellow.id.name,
                    replica.id.name,
                    status.message()
                ));
            }
        }
        let suspects = std::mem::take(&mut plan.suspects).into_iter();
        plan.suspects = suspects.filter(|(key, _)| lies_in(&plan.unmended, key)).collect();
        Ok(plan)
    }

    /// Of the spans that are still to be mended.
    async fn read(&self, replica: &Replica) -> Result<Rows, Status> {
        let mut rows = Rows::new();
        for span in &self.unmended {
            rows.append(&mut replica.rows(span).await?);
        }
        Ok(rows)
    }

    async fn try_rows_of(&mut self, fellow: &'a Replica, ours: &Rows) -> Result<(), Status> {
        let theirs = self.read(fellow).await?;
        let absent = |key: &Bytes| pb::StoredRow {
            key: key.clone(),
            expires_unix_ms: 0,
            value: None,
            version: Version::default().to_bytes().to_vec().into(),
        };
        let surplus = ours
            .keys()
            .filter(|key| {
                !theirs.contains_key(*key)
                    && lies_in(&self.unmended, key)
                    && !lies_in(&fellow.flaws.gaps, key)
            })
            .map(absent);
        let differing = theirs.values().filter(|row| ours.get(&row.key) != Some(row)).cloned();
        let rows = Vec::from_iter(differing.chain(surplus));
        let change = |new: pb::StoredRow| {
            (new.key.clone(), Change { old: ours.get(&new.key).cloned(), new, giver: &fellow.id.name })
        };
        self.suspects.extend(rows.iter().filter(|row| Span::data().contains(&row.key)).cloned().map(change));
        if rows.iter().map(weight).sum::<usize>() > OFFER_BYTES_MAX {
            return Err(Status::out_of_range("too many of its rows differ"));
        }
        let request = pb::MendRequest { spans: self.unmended.clone(), rows, ..Default::default() };
        let fit = self.replica.offer(request).await?;
        self.unmended.retain(|span| !fit.spans.contains(span));
        self.mended.extend(fit.spans);
        self.changes.extend(fit.changes.into_iter().map(change));
        Ok(())
    }
}

fn lies_in(spans: &[pb::KeySpan], listed: &[u8]) -> bool {
    let home = Key::new(listed).home();
    spans.iter().any(|span| *span.start <= *home && *home < *span.end)
}

/// Showing it.
impl Plan<'_> {
    pub fn mends_anything(&self) -> bool {
        !self.mended.is_empty()
    }

    pub fn mends_all(&self) -> bool {
        self.unmended.is_empty()
    }

    pub fn goes_back(&self) -> bool {
        self.changes.values().any(Change::goes_back)
    }

    pub fn row_count(&self) -> usize {
        self.changes.len()
    }

    pub fn lines(&self) -> Vec<String> {
        let name = &self.replica.id.name;
        let (back, forth): (Vec<_>, Vec<_>) = self.changes.values().partition(|change| change.goes_back());
        let shown = back.iter().chain(forth.iter().take(LINES_MAX));
        let mut lines = Vec::from_iter(shown.map(|change| format!("{name}: {}", change.in_words())));
        if forth.len() > LINES_MAX {
            lines.push(format!("{name}: and {}", count(forth.len() - LINES_MAX, "more row")));
        }
        if self.mends_anything() && self.changes.is_empty() {
            lines.push(format!("{name}: adds up with no row changed"));
        }
        lines.extend(self.unmended.iter().map(|span| format!("{name}: no rows fit {}", in_words(span))));
        let suspects = self.suspects.values().take(LINES_MAX);
        lines.extend(suspects.map(|it| format!("{name}: {}", it.as_difference())));
        if self.suspects.len() > LINES_MAX {
            lines.push(format!("{name}: and {}", count(self.suspects.len() - LINES_MAX, "more difference")));
        }
        lines
    }

    pub fn json(&self) -> Value {
        let span = |it: &pb::KeySpan| json!({"start": escape(&it.start), "end": escape(&it.end)});
        json!({
            "node": self.replica.id.name,
            "changes": Vec::from_iter(self.changes.values().map(Change::json)),
            "unmended": Vec::from_iter(self.unmended.iter().map(span)),
            "differences": Vec::from_iter(self.suspects.values().map(Change::json)),
        })
    }
}

pub fn in_words(span: &pb::KeySpan) -> String {
    let start = if span.start.is_empty() { "the lowest key".into() } else { escape(&span.start) };
    format!("from {start} up to {}", escape(&span.end))
}

/// Making it.
impl Plan<'_> {
    pub async fn apply(&self, force: bool) -> Result<()> {
        let rows = self.changes.values().map(|change| change.new.clone()).collect();
        let request = pb::MendRequest { replica: None, spans: self.mended.clone(), rows, apply: true, force };
        self.replica.offer(request).await.map(drop).map_err(|status| self.failure(&status, Exit::Unknown))
    }

    /// The range goes on at once, so a row may already have been written again. Its stretch must add up either way.
    pub async fn read_back(&self) -> Result<()> {
        let read = async {
            let replica = self.replica.refreshed().await?;
            let mut rows = Rows::new();
            for span in &self.mended {
                rows.append(&mut replica.rows(span).await?);
            }
            let proof = pb::MendRequest { spans: self.mended.clone(), ..Default::default() };
            Ok(replica.offer(proof).await?.spans == self.mended
                && !replica.flawed_spans().any(|span| self.mended.contains(span))
                && self.changes.iter().all(|(key, change)| change.is_made(rows.get(key))))
        };
        match read.await {
            Ok(true) => Ok(()),
            Ok(false) => Err(Exit::Unknown.because(format!(
                "{} has taken the rows, but does not read them back as they were given; run the command again",
                self.replica.id.name
            ))),
            Err(status) => {
                let status: Status = status;
                Err(Exit::Unknown.because(format!(
                    "{} has taken the rows, but they could not be read back: {}",
                    self.replica.id.name,
                    status.message()
                )))
            }
        }
    }

    fn failure(&self, status: &Status, otherwise: Exit) -> anyhow::Error {
        let (name, reason) = (&self.replica.id.name, status.message());
        match status.code() {
            Code::PermissionDenied => Exit::Denied.because(reason),
            Code::Aborted => Exit::Refused.because(format!(
                "{name} is not mended, since {reason}. Its other rows may be wrong, so keep another replica. \
                 If there is none, add --force"
            )),
            Code::FailedPrecondition | Code::OutOfRange => {
                Exit::Refused.because(format!("{name} is not mended, since {reason}"))
            }
            _ => otherwise.because(format!("{name} has not answered: {reason}")),
        }
    }
}

impl Change<'_> {
    /// So it would if a seal had missed the last write. Versions sort by their bytes.
    fn goes_back(&self) -> bool {
        self.old.as_ref().is_some_and(|old| self.new.value.is_none() || self.new.version < old.version)
    }

    fn is_made(&self, stored: Option<&pb::StoredRow>) -> bool {
        match stored {
            Some(row) => *row == self.new || row.version > self.new.version && Some(row) != self.old.as_ref(),
            None => self.new.value.is_none(),
        }
    }

    fn subject(&self) -> String {
        match RequestId::listed_at(&Key::new(&self.new.key)) {
            Some(id) => {
                format!("the outcome of {} of key {}", uuid::Uuid::from_bytes(id.uuid.0), escape(&id.home))
            }
            None => format!("key {}", escape(&self.new.key)),
        }
    }

    fn values(&self) -> [Option<&[u8]>; 2] {
        [self.old.as_ref(), Some(&self.new)].map(|row| row?.value.as_deref())
    }

    fn shown_values(&self) -> [String; 2] {
        self.values().map(|value| value.map_or("absent".into(), |it| escape(Evidence::shown(it))))
    }

    fn in_words(&self) -> String {
        let ([old, new], warning) =
            (self.shown_values(), if self.goes_back() { " (this goes back)" } else { "" });
        format!("{} is {old}, and becomes {new}, as on {}{warning}", self.subject(), self.giver)
    }

    fn as_difference(&self) -> String {
        let [ours, theirs] = self.shown_values();
        format!("{} may be wrong: it is {ours}, and {theirs} on {}", self.subject(), self.giver)
    }

    fn json(&self) -> Value {
        let [was, becomes] = self.values().map(|value| value.map(escape));
        json!({"row": self.subject(), "was": was, "becomes": becomes, "from": self.giver, "goes_back": self.goes_back()})
    }
}
