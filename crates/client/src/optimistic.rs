//! Read, decide, write: the versions read are the write's premises, and all is redone if one fails.
//!
//! Every try has the same id. The cluster leaves an id open when a premise fails, and runs at most one
//! of the tries, so it does not matter which of them are lost, late, or sent by an earlier process.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::lazy;
use parking_lot::Mutex;
use tonic::Code;

use crate::transaction::{Sealed, copy};
use crate::{Cause, Client, Entry, Error, Outcome, Receipt, RequestId, Transaction, Verdict};

const PAUSE_MAX: Duration = Duration::from_millis(100);

/// The reads of one try of [`Client::read_then_write`].
#[derive(Clone)]
pub struct Reads {
    client: Client,
    deadline: Instant,
    seen: Arc<Mutex<BTreeMap<Bytes, Option<Entry>>>>,
}

impl Reads {
    /// Reading a key again gives the same value. Different keys may be from different moments; if
    /// so, the function runs again, even if it fails or panics.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>, Error> {
        let read = Transaction::new().get(&key).deadline(self.deadline);
        let entry = self.client.transact(read).await?.into_only_result()?.entries.pop();
        let mut seen = self.seen.lock();
        Ok(seen.entry(copy(key)).or_insert(entry).as_ref().map(|entry| entry.value.clone()))
    }

    /// The premises go last, so that the caller's guards keep their indexes.
    fn premised(&self, mut decided: Transaction) -> Transaction {
        decided.deadline.get_or_insert(self.deadline);
        self.seen.lock().iter().fold(decided, |transaction, (key, entry)| {
            transaction.premise(key, entry.as_ref().map_or(&[], |entry| &entry.version))
        })
    }

    /// Fails if what was read may never have held together, and is rejected if that cannot be tested.
    async fn confirm(&self) -> Result<(), Error> {
        if self.seen.lock().len() < 2 {
            return Ok(());
        }
        if !self.client.transact(self.premised(Transaction::new())).await?.is_committed() {
            return Err(Error::invalid("the function has read more than one transaction may"));
        }
        Ok(())
    }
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
        Tries::new(self, None).run(decide).await
    }

    /// [`read_then_write`](Self::read_then_write) under an id that the caller has saved. After a crash,
    /// ask for its [`outcome`](Self::outcome) or make this call again. If a try has already run, the
    /// receipt is a replay of that, whatever `decide` says now. If `decide` returns
    /// [`Error::Rejected`] or panics, the id is cancelled.
    pub async fn read_then_write_as<F>(
        &self,
        id: RequestId,
        decide: impl FnMut(Reads) -> F,
    ) -> Result<Receipt, Error>
    where
        F: Future<Output = Result<Transaction, Error>>,
    {
        Tries::new(self, Some(id)).run(decide).await
    }
}

/// What the tries of one call share.
struct Tries<'a> {
    client: &'a Client,
    deadline: Instant,
    id: Option<RequestId>,
    is_saved: bool,
    /// Some sending under the id may have run, or may yet.
    in_doubt: bool,
}

impl<'a> Tries<'a> {
    fn new(client: &'a Client, saved: Option<RequestId>) -> Self {
        let is_saved = saved.is_some();
        Self { client, deadline: client.deadline(), id: saved, is_saved, in_doubt: is_saved }
    }

    async fn run<F>(mut self, mut decide: impl FnMut(Reads) -> F) -> Result<Receipt, Error>
    where
        F: Future<Output = Result<Transaction, Error>>,
    {
        let mut pause = Duration::from_millis(1);
        loop {
            let error = match self.try_once(&mut decide).await {
                Err(error) if is_stale(&error) => Error::NotApplied(Cause::Contention),
                ending => return ending.map_err(|error| self.undecided(error)),
            };
            // Keys that keep changing must not hide a try that has run.
            if let Some(id) = self.id_in_doubt()
                && let Some(outcome) = self.client.peek_by(&id, self.deadline).await?
                && outcome.verdict != Verdict::Cancelled
            {
                return Ok(replay(id, outcome));
            }
            if Instant::now() + 2 * pause >= self.deadline {
                return Err(self.undecided(error));
            }
            tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    async fn try_once<F>(&mut self, decide: &mut impl FnMut(Reads) -> F) -> Result<Receipt, Error>
    where
        F: Future<Output = Result<Transaction, Error>>,
    {
        let mut reads = Reads { client: self.client.clone(), deadline: self.deadline, seen: Arc::default() };
        // The function may panic before it has made its future.
        let deciding = lazy(|_| decide(reads.clone())).flatten();
        let ending = match AssertUnwindSafe(deciding).catch_unwind().await {
            Ok(Ok(decided)) => {
                self.deadline = decided.deadline.unwrap_or(self.deadline);
                reads.deadline = self.deadline;
                self.commit(reads.premised(decided)).await
            }
            Ok(Err(error)) => Err(error),
            Err(panic) => {
                return Ok(self.instead_of_failing(&reads).await?.unwrap_or_else(|| resume_unwind(panic)));
            }
        };
        let Err(rejection @ Error::Rejected { .. }) = ending else { return ending };
        self.instead_of_failing(&reads).await?.ok_or(rejection)
    }

    async fn instead_of_failing(&self, reads: &Reads) -> Result<Option<Receipt>, Error> {
        // It may have failed because an earlier try has been applied and has, say, emptied the account.
        match reads.confirm().await {
            Ok(()) => self.settle().await,
            Err(rejection @ Error::Rejected { .. }) => self.settle().await?.ok_or(rejection).map(Some),
            Err(undecided) => Err(undecided),
        }
    }

    async fn commit(&mut self, mut transaction: Transaction) -> Result<Receipt, Error> {
        if transaction.id.take().is_some_and(|id| Some(id) != self.id) {
            return Err(Error::invalid("all tries have one id, so give it to `read_then_write_as`"));
        }
        let read = (!transaction.writes()).then(|| transaction.clone());
        if read.is_some() && !self.is_saved {
            // Under an earlier try's id, a resend would be a replay, which has no results.
            if let Some(earlier) = self.settle().await? {
                return Ok(earlier);
            }
            (self.id, self.in_doubt) = (None, false);
        }
        transaction.id.clone_from(&self.id);
        let sealed = transaction.seal()?;
        let Some(read) = read.filter(|_| self.is_saved) else { return self.send(sealed).await };
        // A resend under the id would be a replay, which has no results.
        let mut answer = self.client.transact(read.clone()).await?;
        let mut receipt = self.send(sealed).await?;
        if receipt.replayed && receipt.is_committed() {
            if !answer.is_committed() {
                // Its guards have come true in between.
                answer = self.client.transact(read).await?;
            }
            receipt.results = answer.results;
        }
        Ok(receipt)
    }

    async fn send(&mut self, Sealed { id, body }: Sealed) -> Result<Receipt, Error> {
        self.id.clone_from(&id);
        match self.client.send(body, id.is_some(), self.deadline).await {
            Ok((outcome, response)) => Ok(Receipt::new(id, outcome, response)),
            Err(undecided) => {
                // A premise that a key is absent can come true again, and let a late sending run.
                self.in_doubt |= undecided.in_doubt && id.is_some();
                Err(undecided.into_error(id, self.in_doubt))
            }
        }
    }

    /// The receipt of a try that has run. If there is none, none ever will.
    async fn settle(&self) -> Result<Option<Receipt>, Error> {
        let Some(id) = self.id_in_doubt() else { return Ok(None) };
        let outcome = self.client.outcome_by(&id, self.deadline).await?;
        Ok((outcome.verdict != Verdict::Cancelled).then(|| replay(id, outcome)))
    }

    fn id_in_doubt(&self) -> Option<RequestId> {
        self.id.clone().filter(|_| self.in_doubt)
    }

    /// What it means for the id that some request has ended in this way.
    fn undecided(self, error: Error) -> Error {
        match (self.id_in_doubt(), error) {
            (Some(id), Error::NotApplied(cause) | Error::Unknown { cause, .. }) => {
                Error::Unknown { id, cause }
            }
            (_, error) => error,
        }
    }
}

fn replay(id: RequestId, Outcome { verdict, epoch, version }: Outcome) -> Receipt {
    Receipt { id: Some(id), verdict, epoch, version, replayed: true, results: vec![] }
}

fn is_stale(error: &Error) -> bool {
    let (Error::NotApplied(cause) | Error::Unknown { cause, .. }) = error else { return false };
    matches!(cause, Cause::Refused { code: Code::FailedPrecondition, .. })
}
