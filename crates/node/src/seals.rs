//! Keeps the store's seals in order in the background, and tells the operator of those that are broken.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::Scope;
use std::time::{Duration, Instant};

use tessera_model::Span;
use tessera_protocol::disk::{Completion, ReadWork};
use tessera_store::{Proof, Store};

use crate::error::Fault;
use crate::inbox::Inbox;
use crate::workers::Workers;
use crate::{Handle, Meter, Meters, NotRunning};

/// One step of an operator's proof begins no more stretches after so long.
const PROOF_TIME: Duration = Duration::from_millis(200);

/// Seeds and cuts stretches. Once it is dropped, that ends after the present step.
pub struct Upkeep<'scope, 'env> {
    store: &'scope Store,
    inbox: &'scope Inbox,
    rounds: Workers<'scope, 'env, ()>,
    has_ended: Arc<AtomicBool>,
}

impl<'scope, 'env> Upkeep<'scope, 'env> {
    pub fn new(
        scope: &'scope Scope<'scope, 'env>,
        store: &'scope Store,
        inbox: &'scope Inbox,
        meters: &'scope Meters,
    ) -> Self {
        let has_ended = Arc::<AtomicBool>::default();
        let shared = has_ended.clone();
        let round = move |()| match store.tend_seals(|| !shared.load(Relaxed)) {
            Ok(broken) if broken.is_empty() => {}
            Ok(broken) => {
                raise_alarm(&broken, meters);
                inbox.complete([Completion::Broken(None, broken)]);
            }
            // Such as a full disk. The next round tries again, and no transaction needs this one.
            Err(error @ tessera_store::Error::Io(_)) => {
                tracing::debug!(%error, "the seals could not be tended")
            }
            Err(error) => inbox.fail(Fault::of_store("sealing rows", error)),
        };
        Self { store, inbox, rounds: Workers::pool(scope, "store-seal", 1, round), has_ended }
    }

    pub fn begin_if_needed(&self) {
        let is_needed = self.store.seals_need_tending() && self.rounds.jobs_waiting() == 0;
        if let Err(error) = self.rounds.give(is_needed.then_some(())) {
            self.inbox.fail(error.into());
        }
    }
}

impl Drop for Upkeep<'_, '_> {
    fn drop(&mut self) {
        self.has_ended.store(true, Relaxed);
    }
}

/// A replica hears that the rows for a base do not add up before it gets them, and so gives none of them out.
pub fn read_for_copy(
    store: &Store,
    work: ReadWork,
    report: impl Fn(Result<Completion, tessera_store::Error>),
) {
    let ReadWork::Cells { span, cursor, .. } = &work else { return report(store.read(work)) };
    let (span, first) = (span.clone(), cursor.clone());
    report(store.read(work).and_then(|read| {
        if let Completion::Cells { cursor, .. } = &read {
            let broken = store.prove_cells(&span, first.as_ref(), cursor.as_ref())?;
            if !broken.is_empty() {
                report(Ok(Completion::Broken(None, broken)));
            }
        }
        Ok(read)
    }));
}

pub fn raise_alarm(broken: &[Span], meters: &Meters) {
    if let Some(first) = broken.first() {
        meters.add(Meter::ProofsFailed, 1);
        tracing::error!(
            stretches = broken.len(),
            ?first,
            "rows of this node do not add up to their seals, so some are wrong or missing. Run `tessera check`, and check \
             this machine's memory and disk"
        );
    }
}

impl Handle {
    /// Proves the first stretches of a span of values or a listing, for an operator. The replicas hear of a failure only if
    /// it `convicts` them.
    pub async fn prove(
        &self,
        span: Span,
        convicts: bool,
    ) -> Result<Result<Proof, tessera_store::Error>, NotRunning> {
        let proof = self.on_disk(|disk| prove(&disk.store, span)).await?;
        if let Ok(Proof { broken, .. }) = &proof {
            raise_alarm(broken, self.meters());
            if convicts && !broken.is_empty() {
                let news = Completion::Broken(None, broken.clone());
                self.call(|node| node.complete(news)).await?;
            }
        }
        Ok(proof)
    }
}

fn prove(store: &Store, span: Span) -> Result<Proof, tessera_store::Error> {
    let (mut all, began) = (Proof { rest: vec![span], ..Proof::default() }, Instant::now());
    while !all.rest.is_empty() && began.elapsed() < PROOF_TIME {
        let Proof { broken, unsealed, rest } = store.prove(all.rest)?;
        all.broken.extend(broken);
        all.unsealed.extend(unsealed);
        all.rest = rest;
    }
    Ok(all)
}
