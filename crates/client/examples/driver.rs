//! Lets the clients' conformance suite run this client. `testing/acceptance/conformance/drivers.py` describes the lines.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tessera_client::feed::{self, Feed};
use tessera_client::{
    Client, Error, Options, Reads, RequestId, Scan, Snapshot, SnapshotOptions, Tls, Transaction, Uuid,
    Verdict,
};
use tonic::Code;

const YEAR_2100_MS: u64 = 4_102_444_800_000;

async fn run(client: &Client, words: &[&str]) -> Result<Verdict, Error> {
    let &[verb, payer, payee, counter, uuid] = words else { panic!("{words:?} is no command") };
    let id = uuid.parse().ok().map(|uuid| RequestId { home_key: payer.to_owned().into(), uuid });
    let transfer = || Transaction::new().if_at_least(payer, 1).add_quietly(payer, -1).add_quietly(payee, 1);
    let [mut payment, _] = ["x", "y"].map({
        let common = transfer();
        move |mark| common.clone().append(counter, mark)
    });
    if verb == "pay-in-time" {
        payment = payment.if_before(YEAR_2100_MS);
    }
    let own_error = |message: &str| Error::Rejected { code: Code::Unknown, message: message.into() };
    let decide = |reads: Reads| async move {
        let read = async |key| reads.get(key).await.map(Option::unwrap_or_default);
        if verb.starts_with("browse-") {
            for number in 0..String::from_utf8_lossy(&read(counter).await?).parse().unwrap_or(0) {
                reads.get(format!("{counter}{number}")).await?;
            }
        }
        match verb.trim_start_matches("browse-") {
            "read-then-pay" => Ok(transfer().put(counter, [&read(counter).await?[..], b"x"].concat())),
            "open-or-look" if read(counter).await?.is_empty() => {
                Ok(Transaction::new().get(payer).put(counter, "x"))
            }
            "open-or-look" => Ok(Transaction::new().get(payer)),
            "look-if-open" => read(payee).await.map(|_| Transaction::new().if_exists(counter).get(payer)),
            "pay-if-equal" if read(payer).await? != read(payee).await? => Err(own_error("they differ")),
            "pay-or-crash" if read(payer).await? != read(payee).await? => panic!("they differ"),
            _ => Ok(transfer().append(counter, "x")),
        }
    };
    let receipt = match (verb, id) {
        ("keep", _) => {
            let receipt = client
                .transact(Transaction::new().put_for(counter, "x", Duration::from_hours(1)).get(counter))
                .await?;
            let since_ms = receipt.version.unwrap_or_default().at.0 / 1_000_000;
            let is_right = receipt.entry(1).is_some_and(|it| {
                (since_ms + 3_600_000..=since_ms + 7_200_000).contains(&it.expires_unix_ms)
            });
            return if is_right { Ok(receipt.verdict) } else { Err(own_error("wrong expiry")) };
        }
        ("outcome", Some(id)) => return Ok(client.outcome(&id).await?.verdict),
        ("pay" | "pay-in-time" | "pay-from-copy", None) => client.transact(payment).await?,
        ("pay" | "pay-in-time" | "pay-from-copy", Some(id)) => client.transact(payment.id(id)).await?,
        (_, None) => client.read_then_write(decide).await?,
        (_, Some(id)) => client.read_then_write_as(id, decide).await?,
    };
    if verb.contains("look") && receipt.entry(0).is_none() {
        return Err(own_error("no results"));
    }
    Ok(receipt.verdict)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let addresses = env::args().nth(1).context("give the addresses")?;
    let timeout = Duration::from_millis(env::args().nth(2).context("give the timeout")?.parse()?);
    if let [certs, after, since, part, parts, prefixes @ ..] = &Vec::from_iter(env::args().skip(3))[..] {
        let options = feed::Options {
            after: after.clone(),
            since_unix_ns: since.parse()?,
            prefixes: prefixes.iter().cloned().map(Bytes::from).collect(),
            part: part.parse()?,
            parts: parts.parse()?,
            tls: Some(Tls::load(certs)?),
            timeout,
        };
        let mut feed = Feed::new([addresses], options)?;
        loop {
            println!("{}", describe(follow(&mut feed).await));
            if io::stdin().lines().next().is_none() {
                return Ok(());
            }
        }
    }
    let tls = env::var("TESSERA_CERTS").ok().map(Tls::load).transpose()?;
    let client = loop {
        let region = env::var("TESSERA_REGION").ok();
        let options = Options { timeout, tls: tls.clone(), region, ..Options::default() };
        match Client::connect_with([&addresses], options).await {
            Err(Error::NotApplied(_)) => tokio::time::sleep(Duration::from_millis(50)).await,
            connected => break connected?,
        }
    };
    let serve = move || {
        for line in io::stdin().lines() {
            tokio::spawn(answer(client.clone(), line?));
        }
        Ok(())
    };
    tokio::task::spawn_blocking(serve).await?
}

async fn answer(client: Client, line: String) {
    let words: Vec<_> = line.split(' ').collect();
    let ending = match words[1].starts_with("snapshot-") {
        true => use_snapshot(&client, &words[1..]).await.unwrap_or_else(|error| describe(Err(error))),
        false => describe(run(&client, &words[1..]).await),
    };
    println!("{} {ending}", words[0]);
}

async fn use_snapshot(client: &Client, words: &[&str]) -> Result<String, Error> {
    static OPEN: Mutex<BTreeMap<String, Arc<Snapshot>>> = Mutex::new(BTreeMap::new());
    let &[verb, name, keys, second, third] = words else { panic!("{words:?} is no command") };
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    if verb == "snapshot-open" {
        let prefixes = keys.split(',').filter(|it| *it != "-").map(|it| it.to_owned().into()).collect();
        let lifetime = Duration::from_millis(second.parse().expect("it is a number"));
        let snapshot = Arc::new(client.snapshot_with(SnapshotOptions { prefixes, lifetime }).await?);
        OPEN.lock().insert(name.into(), snapshot.clone());
        return Ok(format!("at {}", snapshot.at_unix_ns()));
    } else if verb == "snapshot-close" {
        let snapshot = OPEN.lock().remove(name).and_then(Arc::into_inner);
        snapshot.expect("it is open, and not in use").close().await;
        return Ok("closed".into());
    }
    let snapshot = OPEN.lock()[name].clone();
    if verb == "snapshot-get" {
        return Ok(snapshot
            .get(keys)
            .await?
            .map_or("absent".into(), |it| format!("value {}", text(&it.value))));
    }
    let limit: i32 = third.parse().expect("it is a number");
    let scan = Scan::prefix(keys).limit(limit.unsigned_abs());
    let mut pages =
        snapshot.scan(if limit < 0 { scan.reverse() } else { scan }).suffix(second.trim_start_matches('-'));
    let (mut count, mut sum, mut first, mut last) = (0, 0, None, String::new());
    while let Some(page) = pages.next().await? {
        count += page.len();
        sum += page.iter().map(|it| text(&it.value).parse::<i64>().expect("it is a number")).sum::<i64>();
        first.get_or_insert(text(&page[0].key));
        last = text(&page[page.len() - 1].key);
    }
    Ok(format!("sum {count} {sum} {} {last}", first.unwrap_or_default()))
}

async fn follow(feed: &mut Feed) -> Result<Verdict, Error> {
    loop {
        let batch = feed.next().await?;
        for it in batch.transactions {
            let id = it
                .id
                .as_ref()
                .and_then(|id| Some(format!("{:x}/{}", id.home_key, Uuid::from_slice(&id.uuid).ok()?)));
            let verdict = it.verdict().as_str_name().trim_start_matches("VERDICT_");
            print!("{} {:x} {} {verdict}", it.cursor, it.version, id.as_deref().unwrap_or("-"));
            for write in it.writes {
                print!(" {:x}", write.key);
                write.value.inspect(|value| print!("={value:x}"));
                if write.expires_unix_ms != 0 {
                    print!("@{}", write.expires_unix_ms);
                }
            }
            println!();
        }
        println!("resolved {}", batch.resolved_unix_ns);
    }
}

fn describe(ending: Result<Verdict, Error>) -> String {
    match ending {
        Ok(Verdict::Committed) => "committed".into(),
        Ok(Verdict::Cancelled) => "cancelled".into(),
        Ok(_) => "declined".into(),
        Err(Error::NotApplied(cause)) => format!("not-applied {cause}"),
        Err(Error::Rejected { message, .. }) => format!("rejected {message}"),
        Err(Error::Unknown { id, cause }) => format!("unknown {} {cause}", id.uuid),
    }
}
