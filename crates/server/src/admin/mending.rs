//! The calls behind `tessera range mend`.

use tessera_api::{Invalid, pb};
use tessera_map::Map;
use tessera_model::{Cell, Expiry, Key, RangeId, RequestId, Row, Span, Value, Version};
use tessera_node::{Handle, MendError, Mending};
use tessera_protocol::mend::Objection;
use tonic::Status;

/// The replica that a call is for.
pub struct Replica<'a> {
    mending: Mending<'a>,
    keys: Span,
}

impl<'a> Replica<'a> {
    /// The node is called `me`. Another may have had its address.
    pub fn named(node: &'a Handle, map: &Map, me: &str, id: Option<&pb::ReplicaId>) -> Result<Self, Status> {
        let id = id.filter(|id| id.name == me).ok_or(Invalid::new("replica", "must name this node"))?;
        let range = map.range(RangeId(id.range)).ok_or_else(|| status(MendError::NoReplica))?;
        Ok(Self { mending: Mending { node, range: range.id }, keys: range.span.clone() })
    }

    pub async fn flaws(&self) -> Result<pb::FlawsResponse, Status> {
        let flaws = self.mending.flaws().await.map_err(status)?;
        let objection = flaws.objection.map_or(pb::Objection::Unspecified, |objection| match objection {
            Objection::Convicted => pb::Objection::Convicted,
            Objection::Outvoted => pb::Objection::Outvoted,
            Objection::Proving => pb::Objection::Proving,
        });
        let [broken, holes, gaps] = [flaws.broken, flaws.holes, flaws.gaps].map(encode_spans);
        Ok(pb::FlawsResponse { broken, holes, gaps, objection: objection.into() })
    }

    pub async fn read(&self, request: &pb::ReadStoredRequest) -> Result<pb::ReadStoredResponse, Status> {
        let span = self.span(&request.span.clone().unwrap_or_default())?;
        let cursor = request.cursor.as_deref().map(|key| self.cell(key)).transpose()?;
        let (rows, cursor) = self.mending.read(span, cursor).await.map_err(status)?;
        Ok(pb::ReadStoredResponse {
            rows: rows.into_iter().map(|(cell, row)| encode_row((cell, Some(row)))).collect(),
            cursor: cursor.map(|cell| cell.listed().to_vec().into()),
        })
    }

    pub async fn mend(&self, request: &pb::MendRequest) -> Result<pb::MendResponse, Status> {
        let spans = request.spans.iter().map(|span| self.span(span)).collect::<Result<_, _>>()?;
        let offer = request.rows.iter().map(|row| self.change(row)).collect::<Result<_, _>>()?;
        let fit = match request.apply {
            true => self.mending.mend(spans, offer, request.force).await,
            false => self.mending.fit(spans, offer).await,
        };
        let fit = fit.map_err(status)?;
        Ok(pb::MendResponse {
            spans: encode_spans(fit.spans),
            changes: fit.changes.into_iter().map(encode_row).collect(),
        })
    }

    fn span(&self, span: &pb::KeySpan) -> Result<Span, Invalid> {
        let span = Span { start: Key::new(&span.start), end: Key::new(&span.end) };
        let is_within = !span.is_empty() && span.intersect(&self.keys) == span;
        is_within.then_some(span).ok_or(Invalid::new("span", "must lie within the range"))
    }

    fn cell(&self, key: &[u8]) -> Result<Cell, Invalid> {
        let key = Key::new(key);
        let cell = RequestId::listed_at(&key).map_or(Cell::Value(key), Cell::Outcome);
        self.keys.contains(cell.key()).then_some(cell).ok_or(Invalid::new("key", "must lie within the range"))
    }

    fn change(&self, row: &pb::StoredRow) -> Result<(Cell, Option<Row>), Invalid> {
        let version =
            row.version[..].try_into().map_err(|_| Invalid::new("version", "must have 24 bytes"))?;
        let expiry = Expiry::from_unix_ms(row.expires_unix_ms);
        let stored = |value| Row { value: Value::new(value), version: Version::from_bytes(version), expiry };
        Ok((self.cell(&row.key)?, row.value.as_ref().map(stored)))
    }
}

fn encode_spans(spans: Vec<Span>) -> Vec<pb::KeySpan> {
    let encode =
        |span: Span| pb::KeySpan { start: span.start.to_vec().into(), end: span.end.to_vec().into() };
    spans.into_iter().map(encode).collect()
}

fn encode_row((cell, row): (Cell, Option<Row>)) -> pb::StoredRow {
    pb::StoredRow {
        key: cell.listed().to_vec().into(),
        version: row.as_ref().map(|row| row.version).unwrap_or_default().to_bytes().to_vec().into(),
        expires_unix_ms: row.as_ref().map_or(0, |row| row.expiry.unix_ms()),
        value: row.map(|row| row.value.to_vec().into()),
    }
}

fn status(error: MendError) -> Status {
    match error {
        MendError::NoReplica | MendError::Gap | MendError::Outdated => {
            Status::failed_precondition(error.to_string())
        }
        MendError::Used(_) => Status::aborted(error.to_string()),
        MendError::NotRunning(_) | MendError::Slow | MendError::Store(_) => {
            Status::unavailable(error.to_string())
        }
    }
}

/// For the audit log.
pub fn describe(request: &pb::MendRequest) -> String {
    let range = request.replica.as_ref().map_or(0, |replica| replica.range);
    match (request.apply, request.force) {
        (false, _) => format!("range mend {range}, listing"),
        (true, false) => format!("range mend {range} --apply, of {} rows", request.rows.len()),
        (true, true) => format!("range mend {range} --apply --force, of {} rows", request.rows.len()),
    }
}
