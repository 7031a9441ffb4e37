//! Read, decide, write: the write is guarded by the versions read, and all is redone if one changed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::transaction::copy;
use crate::{Cause, Client, Entry, Error, Receipt, Transaction, Verdict};

const PAUSE_MAX: Duration = Duration::from_millis(100);

/// The reads of one try of [`Client::read_then_write`].
#[derive(Clone)]
pub struct Reads {
    client: Client,
    seen: Arc<Mutex<BTreeMap<Bytes, Option<Entry>>>>,
}

impl Reads {
    /// Reading a key again gives the same value. Different keys may be from different moments; if
    /// so, this try will not commit.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>, Error> {
        let entry = self.client.get(&key).await?;
        let mut seen = self.seen.lock();
        Ok(seen.entry(copy(key)).or_insert(entry).as_ref().map(|entry| entry.value.clone()))
    }
}

impl Client {
    /// Runs `decide`, and commits the transaction that it returns if no key that it read has
    /// changed. Otherwise runs it again, until the client's timeout. A failure of one of the
    /// transaction's own guards is a verdict like any other. Each try has a fresh id.
    ///
    /// ```no_run
    /// # use tessera_client::{Client, Transaction};
    /// # async fn example(client: Client) -> Result<(), tessera_client::Error> {
    /// let receipt = client
    ///     .read_then_write(|reads| async move {
    ///         let name = reads.get("name").await?.unwrap_or_default();
    ///         Ok(Transaction::new().put("name", name.to_ascii_uppercase()))
    ///     })
    ///     .await?;
    /// # Ok(()) }
    /// ```
    pub async fn read_then_write<F>(&self, mut decide: impl FnMut(Reads) -> F) -> Result<Receipt, Error>
    where
        F: Future<Output = Result<Transaction, Error>>,
    {
        let deadline = Instant::now() + self.options().timeout;
        let mut pause = Duration::from_millis(1);
        loop {
            let reads = Reads { client: self.clone(), seen: Arc::default() };
            let decided = decide(reads.clone()).await?;
            let seen = std::mem::take(&mut *reads.seen.lock());
            // The versions go first, so that a stale read is never reported as the caller's failure.
            let versions = seen.len();
            let mut guarded = seen.into_iter().fold(Transaction::new(), |guarded, (key, entry)| {
                guarded.if_version(key, entry.unwrap_or_default().version)
            });
            guarded.guards.extend(decided.guards);
            guarded.operations = decided.operations;

            let mut receipt = self.transact(guarded.deadline(decided.deadline.unwrap_or(deadline))).await?;
            let Verdict::GuardFailed(index) = &mut receipt.verdict else { return Ok(receipt) };
            if let Some(own) = index.checked_sub(versions as u16) {
                *index = own;
                return Ok(receipt);
            }
            if Instant::now() + 2 * pause >= deadline {
                return Err(Error::NotApplied(Cause::Contention));
            }
            tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }
}
