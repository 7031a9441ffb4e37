//! Rows and outcomes that nobody touches any more, and that must still be the same after later faults
//! and moves. A history shows what is lost within its round; this shows what is lost afterwards.

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tessera_check::Show;
use tessera_model::{
    Answer, Key, Operation, Outcome, Request, RequestId, Row, Scan, Span, Transaction, Value,
};

use crate::cluster::Cluster;
use crate::keys::fresh_id;

const OUTCOMES_KEPT: usize = 1000;
const ROWS_PER_WRITE: usize = 100;
const BALLAST_ROWS: usize = 4000;
const BALLAST_ROW_BYTES: usize = 1000;

pub struct Archive {
    span: Span,
    rows: Vec<(Key, Row)>,
    outcomes: Vec<(RequestId, Outcome)>,
}

impl Archive {
    pub async fn take(
        cluster: &Cluster,
        span: Span,
        mut outcomes: Vec<(RequestId, Outcome)>,
    ) -> Result<Self> {
        outcomes.truncate(OUTCOMES_KEPT);
        Ok(Self { rows: read(cluster, &span).await?, span, outcomes })
    }

    /// Writes random rows, which give copies their bulk and stores their files.
    pub async fn ballast(cluster: &Cluster) -> Result<Self> {
        let span = Span { start: Key::new("harness-c"), end: Key::new("harness-d") };
        clear(cluster, &span).await?;
        let put = |number| {
            let key = Key::new([&span.start, format!("{number:04}").as_bytes()].concat());
            let value: Vec<_> = (0..BALLAST_ROW_BYTES).map(|_| fastrand::u8(..)).collect();
            Operation::Put(key, Value::new(value))
        };
        write(cluster, (0..BALLAST_ROWS).map(put).collect()).await?;
        let archive = Self::take(cluster, span, vec![]).await?;
        ensure!(
            archive.rows.len() == BALLAST_ROWS,
            "{} of {BALLAST_ROWS} rows were kept",
            archive.rows.len()
        );
        Ok(archive)
    }

    pub fn rows(&self) -> &[(Key, Row)] {
        &self.rows
    }

    pub async fn verify(&self, cluster: &Cluster) -> Result<()> {
        let rows = read(cluster, &self.span).await?;
        let mut pairs = (0..=self.rows.len()).map(|index| (self.rows.get(index), rows.get(index)));
        if let Some((then, now)) = pairs.find(|(then, now)| then != now) {
            bail!("rows that nobody wrote have changed: where {then:?} was, there is {now:?}");
        }
        let unchanged = async |(id, outcome): &(RequestId, Outcome)| {
            let now = cluster.insist(&Request::Peek(id.clone())).await?;
            ensure!(now == Answer::Recorded(*outcome), "{} was {outcome:?}, and is now {now:?}", Show(id));
            Ok(())
        };
        stream::iter(&self.outcomes).map(Ok).try_for_each_concurrent(32, unchanged).await
    }
}

pub async fn clear(cluster: &Cluster, span: &Span) -> Result<()> {
    write(cluster, read(cluster, span).await?.into_iter().map(|(key, _)| Operation::Delete(key)).collect())
        .await
}

async fn write(cluster: &Cluster, operations: Vec<Operation>) -> Result<()> {
    let commit = async |some: &[Operation]| {
        let id = some[0].key().cloned().map(fresh_id);
        let transaction = Transaction { id, guards: vec![], operations: some.to_vec() };
        cluster.insist(&Request::Transact(transaction)).await.map(drop)
    };
    stream::iter(operations.chunks(ROWS_PER_WRITE)).map(Ok).try_for_each_concurrent(8, commit).await
}

async fn read(cluster: &Cluster, span: &Span) -> Result<Vec<(Key, Row)>> {
    let (mut rows, mut span) = (vec![], span.clone());
    loop {
        let operations = vec![Operation::Scan(Scan { span: span.clone(), limit: 1000, reverse: false })];
        let answer =
            cluster.insist(&Request::Transact(Transaction { operations, ..Default::default() })).await?;
        let Answer::Ran { mut results, .. } = answer else { bail!("a scan was answered with {answer:?}") };
        let page = results.remove(0);
        rows.extend(page.entries);
        match rows.last() {
            Some((last, _)) if page.more => span.start = Key::new([last, &[0][..]].concat()),
            _ => return Ok(rows),
        }
    }
}
