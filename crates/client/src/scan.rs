//! Spans of keys, and reading them a page at a time.

use tessera_api::pb;

use crate::transaction::copy;
use crate::{Client, Entry, Error, Transaction};

const LIMIT_DEFAULT: u32 = 1000;

#[derive(Clone, Debug)]
#[must_use]
pub struct Scan(pub(crate) pb::Scan);

impl Scan {
    /// The keys from `start` up to, but not including, `end`. An empty bound is open.
    pub fn new(start: impl AsRef<[u8]>, end: impl AsRef<[u8]>) -> Self {
        Self(pb::Scan { start: copy(start), end: copy(end), limit: LIMIT_DEFAULT, reverse: false })
    }

    pub fn prefix(prefix: impl AsRef<[u8]>) -> Self {
        let prefix = prefix.as_ref();
        let end = match prefix.iter().rposition(|&byte| byte < 0xFF) {
            Some(last) => [&prefix[..last], &[prefix[last] + 1]].concat(),
            None => vec![],
        };
        Self::new(prefix, end)
    }

    /// The most entries in one answer: 1 to 10,000, and 1,000 by default.
    pub fn limit(self, limit: u32) -> Self {
        Self(pb::Scan { limit, ..self.0 })
    }

    /// From the last key down.
    pub fn reverse(self) -> Self {
        Self(pb::Scan { reverse: true, ..self.0 })
    }

    /// What is left once everything as far as this key has been read.
    fn beyond(&self, key: &[u8]) -> Self {
        Self(match self.0.reverse {
            true => pb::Scan { end: copy(key), ..self.0.clone() },
            false => pb::Scan { start: [key, &[0]].concat().into(), ..self.0.clone() },
        })
    }
}

/// Each page is a transaction of its own, so writes may fall between two pages.
pub struct Pages {
    pub(crate) client: Client,
    pub(crate) rest: Option<Scan>,
}

impl Pages {
    /// The next page, which is never empty, or `None` at the end. After an error, call it again to
    /// try the same page.
    pub async fn next(&mut self) -> Result<Option<Vec<Entry>>, Error> {
        let Some(scan) = &self.rest else { return Ok(None) };
        let page = self.client.transact(Transaction::new().scan(scan.clone())).await?.into_only_result()?;
        self.rest = page.entries.last().filter(|_| page.more).map(|last| scan.beyond(&last.key));
        Ok(Some(page.entries).filter(|entries| !entries.is_empty()))
    }

    /// Whether further pages may follow.
    pub fn has_more(&self) -> bool {
        self.rest.is_some()
    }
}
