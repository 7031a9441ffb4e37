//! Lets the clients' conformance suite run this client. `testing/acceptance/conformance/drivers.py` describes the lines.

use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result};
use bytes::Bytes;
use tessera_client::feed::{self, Feed};
use tessera_client::{Client, Error, Options, Reads, RequestId, Tls, Transaction, Uuid, Verdict};

async fn run(client: &Client, words: &[&str]) -> Result<Verdict, Error> {
    let &[verb, payer, payee, counter, uuid] = words else { panic!("{words:?} is no command") };
    let id = uuid.parse().ok().map(|uuid| RequestId { home_key: payer.to_owned().into(), uuid });
    let transfer = || Transaction::new().if_at_least(payer, 1).add_quietly(payer, -1).add_quietly(payee, 1);
    let decide = |reads: Reads| async move {
        let marks = reads.get(counter).await?.unwrap_or_default();
        Ok(transfer().put(counter, [&marks[..], b"x"].concat()))
    };
    let receipt = match (verb, id) {
        ("pay", None) => client.transact(transfer().append(counter, "x")).await?,
        ("pay", Some(id)) => client.transact(transfer().append(counter, "x").id(id)).await?,
        ("read-then-pay", None) => client.read_then_write(decide).await?,
        ("read-then-pay", Some(id)) => client.read_then_write_as(id, decide).await?,
        ("outcome", Some(id)) => return Ok(client.outcome(&id).await?.verdict),
        _ => panic!("{words:?} is no command"),
    };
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
        println!("{}", describe(follow(Feed::new([addresses], options)?).await));
        return Ok(());
    }
    let client = loop {
        match Client::connect_with([&addresses], Options { timeout, ..Options::default() }).await {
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
    println!("{} {}", words[0], describe(run(&client, &words[1..]).await));
}

async fn follow(mut feed: Feed) -> Result<Verdict, Error> {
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
