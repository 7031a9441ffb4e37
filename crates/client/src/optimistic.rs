//! Read, decide, write: the versions read are the write's premises, and all is redone if one fails.
//!
//! Every try has the same id. The cluster leaves an id open when a premise fails, and runs at most one
//! of the tries, so it does not matter which of them are lost, late, or sent by an earlier process.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tonic::Code;

use crate::dispatch::Undecided;
use crate::transaction::{Sealed, copy};
use crate::{Cause, Client, Entry, Error, Outcome, Receipt, RequestId, Transaction, Verdict};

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

    /// The premises go last, so that the caller's guards keep their indexes.
    fn complete(&self, mut decided: Transaction, id: Option<&RequestId>) -> Result<Transaction, Error> {
        if decided.id.is_some() && decided.id.as_ref() != id {
            return Err(Error::invalid("all tries have one id, so give it to `read_then_write_as`"));
        }
        let seen = std::mem::take(&mut *self.seen.lock());
        decided.id = id.cloned();
        Ok(seen.into_iter().fold(decided, |transaction, (key, entry)| {
            transaction.premise(&key, &entry.unwrap_or_default().version)
        }))
    }
}

/// What the tries of one call share.
struct Tries {
    id: Option<RequestId>,
    /// Some sending under the id may have run, or may yet.
    in_doubt: bool,
}

impl Client {
    /// Runs `decide`, and commits the transaction that it returns if no key that it read has
    /// changed. Otherwise runs it again, until the client's timeout. A failure of one of the
    /// transaction's own guards is a verdict like any other. At most one try is applied.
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
    pub async fn read_then_write<F>(&self, decide: impl FnMut(Reads) -> F) -> Result<Receipt, Error>
    where
        F: Future<Output = Result<Transaction, Error>>,
    {
        self.try_until_decided(Tries { id: None, in_doubt: false }, decide).await
    }

    /// [`read_then_write`](Self::read_then_write) under an id that the caller has saved. After a crash,
    /// ask for its [`outcome`](Self::outcome) or make this call again. If a try has already run, the
    /// receipt is a replay of that, whatever `decide` says now. If `decide` returns
    /// [`Error::Rejected`], the id is cancelled.
    pub async fn read_then_write_as<F>(
        &self,
        id: RequestId,
        decide: impl FnMut(Reads) -> F,
    ) -> Result<Receipt, Error>
    where
        F: Future<Output = Result<Transaction, Error>>,
    {
        self.try_until_decided(Tries { id: Some(id), in_doubt: true }, decide).await
    }

    async fn try_until_decided<F>(
        &self,
        mut tries: Tries,
        mut decide: impl FnMut(Reads) -> F,
    ) -> Result<Receipt, Error>
    where
        F: Future<Output = Result<Transaction, Error>>,
    {
        let deadline = Instant::now() + self.options().timeout;
        let mut pause = Duration::from_millis(1);
        loop {
            let reads = Reads { client: self.clone(), seen: Arc::default() };
            let sealed = decide(reads.clone()).await.and_then(|decided| {
                let deadline = decided.deadline.unwrap_or(deadline);
                Ok((reads.complete(decided, tries.id.as_ref())?.seal()?, deadline))
            });
            let (Sealed { id, body }, deadline) = match sealed {
                Ok(sealed) => sealed,
                Err(error) => return self.abandon(tries, error).await,
            };
            tries.id = id;
            let Undecided { in_doubt, mut cause } = match self.send(body, tries.id.is_some(), deadline).await
            {
                Ok((outcome, response)) => return Ok(Receipt::new(tries.id, outcome, response)),
                Err(undecided) => undecided,
            };
            match cause {
                Cause::Refused { code: code @ Code::InvalidArgument, message } => {
                    return self.abandon(tries, Error::Rejected { code, message }).await;
                }
                Cause::Refused { code: Code::FailedPrecondition, .. } => cause = Cause::Contention,
                _ => {}
            }
            // A premise that a key is absent can come true again, and let a late sending run.
            tries.in_doubt |= in_doubt;
            if cause != Cause::Contention || Instant::now() + 2 * pause >= deadline {
                return Err(Undecided { in_doubt: tries.in_doubt, cause }.into_error(tries.id));
            }
            tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    /// Ends a call that cannot make another try. That may be because an earlier one has been applied
    /// and has, say, emptied the account. So a rejection is passed on only once the id is cancelled.
    async fn abandon(&self, tries: Tries, error: Error) -> Result<Receipt, Error> {
        let Some(id) = tries.id.filter(|_| tries.in_doubt) else { return Err(error) };
        if let Error::NotApplied(cause) | Error::Unknown { cause, .. } = error {
            return Err(Error::Unknown { id, cause });
        }
        match self.outcome(&id).await? {
            Outcome { verdict: Verdict::Cancelled, .. } => Err(error),
            Outcome { verdict, epoch, version } => {
                Ok(Receipt { id: Some(id), verdict, epoch, version, replayed: true, results: vec![] })
            }
        }
    }
}
