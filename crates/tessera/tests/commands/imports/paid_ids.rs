//! An id that was paid before an import never runs again after it, even if its client's clock was ahead.

use std::time::{Duration, UNIX_EPOCH};

use rustix::process::Signal;
use tessera_client::Uuid;

use super::{Place, line};
use crate::backups::place::{files_under, row_lines};
use crate::backups::restoring::founders::Founders;
use crate::harness::{Dev, Ended, Process, tessera};

fn id_in(minutes: u32) -> String {
    let time = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(60) * minutes;
    Uuid::new_v7(uuid::Timestamp::from_unix(uuid::NoContext, time.as_secs(), time.subsec_nanos())).to_string()
}

/// The id's home is not among the keys that it writes.
fn pay(address: &str, id: &str) -> Ended {
    let words = ["txn", "--addr", address, "--id", "shop", id, "add acct/alice -30", "add acct/bob 30"];
    Process::start(words).wait()
}

/// A backed-up cluster in which Bob was paid 30 by a right clock and 30 by a fast one, with those two ids.
fn paid(archive: &Place) -> (Dev, [String; 2]) {
    let (dev, ids) = (Dev::start("--nodes 3 --ranges 4"), [0, 59].map(id_in));
    ids.iter().for_each(|id| drop(pay(&dev.address(), id).succeeds()));
    dev.run(&format!("backup start --to {}", archive.url())).succeeds();
    (dev, ids)
}

struct Restored {
    address: String,
    said: String,
    _founders: Founders,
}

impl Restored {
    #[track_caller]
    fn from(import: &Place, flag: &str) -> Self {
        let mut place = crate::backups::place::Place::folder();
        place.url = import.url();
        let founders = Founders::start(3, &place);
        let ended = founders.restore(&place, flag);
        let said = ended.stderr.clone() + &ended.succeeds();
        Self { address: founders.address(0), said, _founders: founders }
    }

    fn run(&self, line: &str) -> Ended {
        tessera(&format!("{line} --addr {}", self.address))
    }

    #[track_caller]
    fn replays(&self, id: &str) {
        assert!(pay(&self.address, id).succeeds().starts_with("committed, when it was first sent"));
        assert_eq!(self.run("get acct/bob").succeeds(), "60");
    }

    #[track_caller]
    fn refuses(&self, id: &str) {
        let resent = pay(&self.address, id);
        assert!(resent.code != Some(0) && resent.stderr.contains("the id is older"), "{resent:?}");
        assert_eq!(self.run("get acct/bob").succeeds(), "60");
    }

    #[track_caller]
    fn pays_at_once(&self) {
        pay(&self.address, &id_in(0)).succeeds();
        assert_eq!(self.run("get acct/bob").succeeds(), "90");
        assert!(!self.said.contains("warning"), "{}", self.said);
    }
}

#[test]
fn an_export_carries_the_outcomes_of_ids_that_are_ahead() {
    let (archive, import, copy) = (Place::new(), Place::new(), Place::new());
    let (_dev, [timely, ahead]) = paid(&archive);
    let export = archive.run("export").succeeds();
    let without = Vec::from_iter(export.lines().filter(|line| !line.contains(&ahead))).join("\n");
    import.import(without).fails(2, "has 0 outcomes, but 1 were exported");
    for (sound, damaged) in [(&*ahead, &*id_in(58)), (r#""home_key":"c2hvcA==""#, r#""home_key":"c2hvcQ==""#)]
    {
        import.import(export.replace(sound, damaged)).fails(2, "the outcomes are not those");
    }
    assert_eq!(import.import(&export).stderr, "");
    copy.import(import.run("export").succeeds()).succeeds();
    for import in [import, copy] {
        let new = Restored::from(&import, "");
        new.refuses(&timely);
        new.replays(&ahead);
        new.pays_at_once();
    }
}

#[test]
fn an_import_from_a_cluster_carries_all_outcomes_though_a_node_is_down() {
    let import = Place::new();
    let archive = Place::new();
    let (dev, ids) = paid(&archive);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(tessera_client::Client::connect([dev.address()])).unwrap();
    // Several pages in one range, with a home key that has to be escaped.
    let counted = || tessera_client::Transaction::new().add("\0count", 1);
    let payments = Vec::from_iter((0..1500).map(|_| counted().id(tessera_client::RequestId::new("\0count"))));
    let send_all = |client: &tessera_client::Client| {
        let batch = |batch: &[tessera_client::Transaction]| {
            let calls = batch.iter().map(|payment| client.transact(payment.clone()));
            runtime.block_on(futures_util::future::try_join_all(calls)).unwrap()
        };
        payments.chunks(50).flat_map(batch).filter(|receipt| receipt.is_committed()).count()
    };
    assert_eq!(send_all(&client), 1500);
    dev.signal("n3", Signal::KILL);
    tessera(&format!("import --from-cluster {} --to {}", dev.address(), import.url())).succeeds();

    let new = Restored::from(&import, "");
    ids.iter().for_each(|id| new.replays(id));
    assert_eq!(send_all(&runtime.block_on(tessera_client::Client::connect([&new.address])).unwrap()), 1500);
    assert_eq!(new.run(r"get \x00count").succeeds(), "1500");
    new.pays_at_once();
}

#[test]
fn without_outcomes_every_id_that_may_have_been_paid_expires() {
    let archive = Place::new();
    let (_dev, ids) = paid(&archive);
    let [whole, some, none] = ["", " --prefix acct/", " --no-outcomes"]
        .map(|flag| archive.run(&format!("export{flag}")).succeeds());
    // An export of an import has no more outcomes than that had.
    let between = Place::new();
    between.import(&some).succeeds();
    for file in [row_lines(&whole), some, none, between.run("export").succeeds()] {
        let import = Place::new();
        assert!(import.import(file).stderr.contains("a restored cluster takes no write until"));
        let new = Restored::from(&import, "");
        assert!(new.said.contains("will take no write until"), "{}", new.said);
        ids.iter().for_each(|id| new.refuses(id));
        assert!(new.run("status").stdout.contains("writes are refused until"));
        new.run("range split m").succeeds();
    }
    let forced = Restored::from(&between, "--force");
    forced.refuses(&ids[0]);
    forced.pays_at_once();
}

#[test]
fn a_wait_for_writes_is_told_beforehand_and_in_the_result_and_force_comes_too_late_afterwards() {
    let (import, mut place) = (Place::new(), crate::backups::place::Place::folder());
    import.import(line("acct/bob", "60", UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64)).succeeds();
    place.url = import.url();
    let (founders, stored) = (Founders::start(3, &place), files_under(import.0.path()));
    let wait = "will take no write until";
    assert!(founders.restore(&place, "--dry-run").stderr.contains(wait));
    assert!(founders.restore(&place, "--dry-run --json").succeeds().contains(wait));
    assert!(!founders.restore(&place, "--dry-run --json --force").succeeds().contains(wait));
    assert_eq!((files_under(import.0.path()), founders.staged(0)), (stored, vec![]));

    assert!(founders.restore(&place, "").succeeds().contains(wait));
    assert!(founders.restore(&place, "--json").succeeds().contains(wait));
    founders.restore(&place, "--force").fails(4, "empty their data folders");
}

fn import_written_at(import: &Place, lines: &str, since_1970: Duration) -> Ended {
    let path = import.0.path().join("lines");
    std::fs::write(&path, lines).unwrap();
    std::fs::File::open(&path).unwrap().set_modified(UNIX_EPOCH + since_1970).unwrap();
    tessera(&format!("import {} --to {}", path.display(), import.url()))
}

/// The cluster may have run any id since its newest row was written, such as one that deleted another row.
#[test]
fn old_rows_in_a_new_file_without_a_header_let_no_id_run_that_was_ahead() {
    let (import, rested) = (Place::new(), UNIX_EPOCH.elapsed().unwrap() - Duration::from_mins(62));
    let ahead = id_in(59);
    import.import(line("acct/bob", "60", rested.as_nanos() as u64)).succeeds();
    Restored::from(&import, "").refuses(&ahead);
}

#[test]
fn a_changed_time_in_a_header_or_a_trailer_lets_no_paid_id_run_again() {
    let (archive, import) = (Place::new(), Place::new());
    let (_dev, [timely, _]) = paid(&archive);
    let some = archive.run("export --prefix acct/").succeeds();
    import.import(some.replacen(r#""at":"1"#, r#""at":"0"#, 1)).fails(2, "a header's time is not the one");
    let whole = archive.run("export").succeeds();
    import.import(whole.replace(r#""outcomes_since":"1"#, r#""outcomes_since":"0"#)).succeeds();
    Restored::from(&import, "").refuses(&timely);
}

#[test]
fn rows_that_have_rested_for_an_hour_or_have_no_versions_are_restored_without_a_warning() {
    let rested = UNIX_EPOCH.elapsed().unwrap() - Duration::from_mins(62);
    for file in [
        line("acct/bob", "60", rested.as_nanos() as u64),
        r#"{"key_text":"acct/bob","value_text":"60"}"#.into(),
    ] {
        let import = Place::new();
        assert!(!import_written_at(&import, &file, rested).stderr.contains("warning"));
        let new = Restored::from(&import, "");
        new.pays_at_once();
        let said = new.said + &import.run("export").stderr + &import.run("backup verify").succeeds();
        assert!(!["1970-", "lacks", "year"].iter().any(|word| said.contains(word)), "{said}");
    }
}
