//! `tessera range recover`, under load.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::{Signal, kill_process};
use serde_json::Value;
use tessera_client::{Client, RequestId, Transaction};
use tokio::runtime::Runtime;

use super::bank::{Rows, rows_of};
use super::disasters::kill;
use super::place::{Place, decoded, lines_of, row_lines, time};
use super::{assert_same, start_again};
use crate::harness::{Dev, Ended, Process, eventually, strings};

const ACCOUNTS: u64 = 40;
const NAMES: [&str; 5] = ["n1", "n2", "n3", "n4", "n5"];

/// Each leaves a count of its runs beside both accounts.
#[derive(Clone)]
struct Transfer {
    id: RequestId,
    legs: [(String, i64); 2],
    is_confirmed: bool,
}

impl Transfer {
    fn receipt(&self, account: &str) -> String {
        format!("{account}/{}", self.id.uuid)
    }

    async fn send(&self, client: &Client) -> bool {
        let legs = self.legs.iter().fold(Transaction::new(), |all, (account, gain)| {
            all.add_quietly(account, *gain).add_quietly(self.receipt(account), 1)
        });
        let legs = legs.put_for(self.receipt(&self.legs[0].0) + "/note", "1", Duration::from_secs(3600));
        client.transact(legs.id(self.id.clone())).await.is_ok_and(|receipt| receipt.is_committed())
    }
}

struct Tellers {
    runtime: Runtime,
    client: Client,
    is_closed: Arc<AtomicBool>,
    transfers: Arc<Mutex<Vec<Transfer>>>,
}

impl Tellers {
    /// They do not wait for their answers, since many of those take long while a range is lost.
    fn start(dev: &Dev) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
        let tellers = Self { runtime, client, is_closed: Arc::default(), transfers: Arc::default() };
        let (client, is_closed, transfers) =
            (tellers.client.clone(), tellers.is_closed.clone(), tellers.transfers.clone());
        tellers.runtime.spawn(async move {
            while !is_closed.load(Relaxed) {
                let payee = if fastrand::bool() { 0 } else { fastrand::u64(..ACCOUNTS) };
                let [payer, payee] = [(payee + fastrand::u64(1..ACCOUNTS)) % ACCOUNTS, payee]
                    .map(|number| format!("acct/{:08}", number * 100_000_000 / ACCOUNTS));
                let (id, amount) = (RequestId::new(&payer), fastrand::i64(1..=40));
                let transfer =
                    Transfer { id, legs: [(payer, -amount), (payee, amount)], is_confirmed: false };
                let (client, transfers) = (client.clone(), transfers.clone());
                tokio::spawn(async move {
                    let is_confirmed = transfer.send(&client).await;
                    transfers.lock().unwrap().push(Transfer { is_confirmed, ..transfer });
                });
                tokio::time::sleep(Duration::from_millis(fastrand::u64(..6))).await;
            }
        });
        tellers
    }

    fn wait_for_more(&self) {
        let so_far = || self.transfers.lock().unwrap().iter().filter(|it| it.is_confirmed).count();
        let goal = so_far() + 50;
        eventually("transfers commit", || (so_far() >= goal).then_some(()));
    }

    /// Sends each again, once all calls have ended.
    fn close_and_resend(&self) -> Vec<Transfer> {
        self.is_closed.store(true, Relaxed);
        eventually("the last calls end", || (Arc::strong_count(&self.transfers) == 1).then_some(()));
        let transfers = self.transfers.lock().unwrap().clone();
        self.resend(&transfers, &self.client);
        transfers
    }

    fn resend(&self, transfers: &[Transfer], client: &Client) {
        for some in transfers.chunks(100) {
            self.runtime.block_on(join_all(some.iter().map(|it| it.send(client))));
        }
    }
}

fn spawn(dev: &Dev, place: &Place, line: &str) -> Process {
    let line = format!("range recover {line} --json --addr {}", dev.address());
    Process::start_with(line.split(' '), &place.variables())
}

/// Kills the command as it tells of each step in turn, and then lets it end.
fn run_despite_kills(dev: &Dev, place: &Place, line: &str, steps: &[&str]) -> Ended {
    for step in steps {
        let mut command = spawn(dev, place, line);
        let is_running = eventually(step, || match command.has_ended() {
            true => Some(false),
            false => command.stderr().contains(step).then_some(true),
        });
        if is_running {
            kill_process(command.pid(), Signal::KILL).unwrap();
        }
        let ended = command.wait();
        assert!(matches!(ended.code, None | Some(0)), "{ended:?}");
    }
    spawn(dev, place, line).wait()
}

fn audit(transfers: &[Transfer], rows: &Rows, report: &Value) {
    let number = |text: Option<&str>| text.map_or(0, |text| text.parse::<i64>().unwrap());
    let row = |key: &str| number(rows.get(key).map(|(value, _)| &**value));
    let torn = report["torn"].as_array().unwrap();
    let standing = Vec::from_iter(torn.iter().flat_map(|torn| torn["standing"].as_array().unwrap()));
    let mut balances = BTreeMap::<_, i64>::new();
    for transfer in transfers {
        let receipts = transfer.legs.each_ref().map(|(account, _)| transfer.receipt(account));
        let runs = receipts.each_ref().map(|receipt| row(receipt));
        let is_listed = standing.iter().any(|write| receipts.iter().any(|receipt| write["key"] == **receipt));
        assert!(
            matches!((runs, is_listed), ([0, 0] | [1, 1], false) | ([0, 1] | [1, 0], true)),
            "{receipts:?}: {runs:?}"
        );
        let is_unseen = |(account, _): &(String, i64)| {
            let spans = report["unseen"].as_array().unwrap().iter();
            spans.into_iter().any(|it| {
                let (start, end) = (it["start"].as_str().unwrap(), it["end"].as_str().unwrap());
                start <= &**account && (&**account < end || end.starts_with('\\'))
            })
        };
        assert!(
            runs == [1, 1] || !transfer.is_confirmed || transfer.legs.iter().any(is_unseen),
            "{receipts:?} is lost"
        );
        (transfer.legs.iter().zip(runs))
            .for_each(|((account, gain), runs)| *balances.entry(account).or_default() += gain * runs);
    }
    balances.iter().for_each(|(account, balance)| assert_eq!(row(account), *balance, "{account}"));
    let of_accounts =
        standing.iter().filter(|write| write["key"].as_str().unwrap().matches('/').count() == 1);
    let listed: i64 =
        of_accounts.map(|write| number(write["after"].as_str()) - number(write["before"].as_str())).sum();
    assert_eq!(balances.values().sum::<i64>(), listed);
}

/// Returns the report.
fn recover_under_load(mut place: Place, does_survivor_lag: bool) -> Value {
    let mut dev = Dev::start_with("--nodes 5 --ranges 5", &place.variables());
    let holders = dev.placement(&dev.ranges()[0]).0;
    let [survivor, one, other] =
        [0, 1, 2].map(|at| *NAMES.iter().find(|name| **name == holders[at]).unwrap());
    dev.via = NAMES.iter().find(|name| !holders.contains(&name.to_string())).unwrap();
    let first = time(&dev.json(&format!("backup start --to {} --tick 500ms", place.url))["at"]);
    let (tellers, file) = (Tellers::start(&dev), dev.folder().join("report.json"));
    let lost = |names: &str| format!("--lost {names} --report {}", file.display());
    tellers.wait_for_more();
    spawn(&dev, &place, &lost(one)).wait().fails(4, "answers, so its disk is not lost");
    if does_survivor_lag {
        place.go_away();
        kill(&dev, &[survivor]);
        (0..3).for_each(|_| tellers.wait_for_more());
    }
    kill(&dev, &[one, other]);
    let _revived = does_survivor_lag.then(|| {
        place.come_back();
        let revived = start_again(&dev, survivor, &place);
        eventually("the map can change", || {
            (dev.run("settings --moves-per-node 5").code == Some(0)).then_some(())
        });
        revived
    });
    let mut follower = place.spawn(&format!("feed --since {first}"));
    spawn(&dev, &place, &lost(one)).wait().fails(4, "every range keeps its majority");

    let steps =
        ["closing", "asking", "ending", "shutting", "reading the survivors", "waiting until", "looking for"];
    let summary = run_despite_kills(&dev, &place, &lost(&format!("{one},{other}")), &steps).succeeds();
    let report: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    assert_eq!(serde_json::from_str::<Value>(&summary).unwrap()["hash"], report["hash"]);
    tellers.wait_for_more();
    assert!(
        dev.run("status").stdout.contains("are being recovered; go on with `tessera range recover --lost ")
    );
    dev.run("backup stop --force").fails(4, "finish `tessera range recover` first");
    spawn(&dev, &place, &format!("--accept {}", "0".repeat(32))).wait().fails(4, "has no report");

    let steps = ["accepting", "adding", "loading", "founding", "reading the new", "waiting until"];
    run_despite_kills(&dev, &place, &format!("--accept {}", report["hash"].as_str().unwrap()), &steps)
        .succeeds();
    tellers.wait_for_more();
    let (transfers, last) = (tellers.close_and_resend(), time(&dev.json("backup now")["at"]));
    let rows = rows_of(&dev.address());
    audit(&transfers, &rows, &report);

    assert_same(&place.export(last), &rows, last);
    let exported = lines_of(&row_lines(&place.run(&format!("export --at {last}")).succeeds()));
    assert!(
        exported
            .iter()
            .all(|row| decoded(&row["key"]).ends_with("/note") != row["expires_unix_ms"].is_null())
    );
    assert!(!follower.has_ended(), "{:?}", follower.wait());
    let (followed, whole) =
        (follower.stop().stdout, place.run(&format!("feed --since {first} --until {last}")).succeeds());
    let transactions =
        |text: &str| Vec::from_iter(lines_of(text).into_iter().filter(|it| it["resolved"].is_null()));
    let (followed, whole) = (transactions(followed.rsplit_once('\n').unwrap().0), transactions(&whole));
    assert!(whole.starts_with(&followed));
    let mut replay = Rows::new();
    for line in &whole {
        let version = line["version"].as_str().unwrap();
        let writes = line["writes"].as_array().unwrap().iter();
        replay
            .extend(writes.map(|write| (decoded(&write["key"]), (decoded(&write["value"]), version.into()))));
    }
    assert_same(&replay, &rows, last);
    dev.run("backup now --base").succeeds();
    assert!(place.window().contains(&first));
    if does_survivor_lag {
        // The second archive has nothing of the recovery but its rows.
        let second = Place::folder();
        dev.run(&format!("backup start --to {}", second.url)).succeeds();
        dev.stop();
        for source in [format!("{} --at {last}", place.url), second.url.clone()] {
            let restored = Dev::start(&format!("--nodes 3 --restore {source}"));
            let client = tellers.runtime.block_on(Client::connect([restored.address()])).unwrap();
            tellers.resend(&transfers, &client);
            audit(&transfers, &rows_of(&restored.address()), &report);
        }
    }
    report
}

#[test]
fn a_range_is_recovered_from_its_survivor_although_the_command_is_killed_at_every_step() {
    let report = recover_under_load(Place::bucket(), false);
    assert!(
        report["unseen"].as_array().unwrap().iter().all(|span| span["has_survivors_log"] == true),
        "{report}"
    );
}

#[test]
fn the_books_are_off_by_exactly_the_torn_transactions_if_the_survivor_and_the_archive_have_lagged() {
    let report = recover_under_load(Place::folder(), true);
    assert!(
        !report["torn"].as_array().unwrap().is_empty() && report["refuses_older_ids"] == true,
        "{report}"
    );
}

#[test]
fn nothing_is_given_up_without_an_archive_or_with_the_system_range() {
    let (place, dev) = (Place::folder(), Dev::start("--nodes 3 --ranges 1"));
    let line = format!("--lost n2,n3 --report {}", dev.folder().join("report.json").display());
    spawn(&dev, &place, &line).wait().fails(4, "only a cluster with a backup");
    dev.run(&format!("backup start --to {}", place.url)).succeeds();
    spawn(&dev, &place, &line.replace("n2", "n9")).wait().fails(4, "there is no node n9");
    kill(&dev, &["n2", "n3"]);
    spawn(&dev, &place, &line).wait().fails(4, "the system range has lost its majority");
    assert!(strings(&dev.ranges()[0]["replicas"]).contains(&"n2"));
}

#[test]
fn without_the_system_range_the_status_says_why_no_node_serves_and_the_archive_can_be_awaited() {
    let (place, mut dev) = (Place::folder(), Dev::start("--nodes 5 --ranges 1"));
    let (holders, others) = dev.placement(&dev.ranges()[0]);
    dev.via = NAMES.iter().find(|name| **name == holders[0]).unwrap();
    dev.run(&format!("backup start --to {}", place.url)).succeeds();
    dev.run("put last 1").succeeds();
    kill(&dev, &[&others[0], &others[1], &holders[2]]);
    std::thread::sleep(tessera_protocol::Timing::default().lease);
    eventually("the leases run out", || {
        let status = dev.run("status").stdout;
        let reason = "no node serves clients for long without the system range";
        (status.contains(" 0 of 5 nodes serving") && status.contains(reason)).then_some(())
    });
    let now = time(&dev.json("backup now")["at"]);
    assert_eq!(lines_of(&row_lines(&place.run(&format!("export --at {now}")).succeeds())).len(), 1);
}

#[test]
fn a_certificate_that_is_no_admins_is_named_and_no_node_is_called_silent() {
    let (place, dev) = (Place::folder(), Dev::start("--nodes 3 --ranges 1 --tls"));
    dev.run(&format!("backup start --to {}", place.url)).succeeds();
    let line = format!("range recover --lost n3 --report {}", dev.folder().join("report.json").display());
    dev.run_as("n2", &line).fails(8, "admin's certificate");
}
