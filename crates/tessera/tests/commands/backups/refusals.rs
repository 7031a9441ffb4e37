//! Archives that a cluster does not take.

use tessera_api::pb;
use tessera_api::pb::change_request::Change;
use tonic::Code;

use super::place::{Place, SECRET};
use crate::access::connect;
use crate::harness::{Dev, Process, eventually, strings, tessera};

#[tokio::test]
async fn only_an_administrator_sets_an_archive_and_only_one_that_the_nodes_accept() {
    let place = Place::folder();
    let dev = Dev::start(&format!("--nodes 3 --ranges 1 --tls -- --archives s3://other,{}", place.url));
    dev.certify("read-write wallet --prefix acct/");
    let archive = pb::Archive { url: place.url.clone(), tick_ms: 1000 };
    for holder in ["wallet", "n2"] {
        let tls = tessera_client::Tls::load(dev.certs(holder)).unwrap();
        let mut admin = tessera_client::admin(&dev.address(), Some(&tls)).unwrap();
        let probe =
            pb::ProbeArchiveRequest { archive: Some(archive.clone()), nonce: 1, first: true, trial: false };
        let refusals = [
            admin
                .change(pb::ChangeRequest {
                    change: Some(Change::StartBackup(archive.clone())),
                    keepers: vec![],
                })
                .await
                .unwrap_err(),
            admin.probe_archive(probe).await.unwrap_err(),
            admin.confirm_cut(pb::ConfirmCutRequest::default()).await.unwrap_err(),
            admin.find_writes(pb::FindWritesRequest::default()).await.unwrap_err(),
            admin.cut_now(pb::CutNowRequest {}).await.unwrap_err(),
            admin.write_base(pb::WriteBaseRequest { range: 1, from: 0 }).await.unwrap_err(),
        ];
        assert_eq!(refusals.map(|refusal| refusal.code()), [Code::PermissionDenied; 6]);
    }
    for outside in ["-2", "/../other"] {
        dev.refuses(&format!("backup start --to {}{outside}", place.url), 4, "to its --archives");
    }
    assert_eq!(place.path().parent().unwrap().read_dir().unwrap().count(), 0);

    let url = format!("s3://id:{SECRET}@other/archive");
    let ended = dev.run(&format!("backup start --to {url}"));
    let change = Some(Change::StartBackup(pb::Archive { url, ..archive }));
    let mut admin = connect(&dev, "admin").await.admin(&dev.address()).unwrap();
    let refusal = admin.change(pb::ChangeRequest { change, keepers: vec![] }).await.unwrap_err();
    dev.wait_for_log("n1", "backup start --to (not a valid URL)");
    assert!(!format!("{ended:?} {refusal} {}", dev.log("n1")).contains(SECRET));
    ended.fails(2, "with no keys");

    dev.run(&format!("backup start --to {}/ledger --tick 100ms", place.url)).succeeds();
    assert!(dev.run("status").succeeds().contains(&format!("ARCHIVE\n{}/ledger is ", place.url)));
}

#[test]
fn an_archive_is_set_only_if_every_node_finds_the_same_one() {
    let (place, elsewhere) = (Place::bucket(), Place::bucket());
    let dev = Dev::start_with("--nodes 3 --ranges 1", &place.variables());
    let start = format!("backup start --to {} --tick 100ms", place.url);
    let below_a_file = format!("backup start --to file://{}/cluster.json/archive", dev.folder().display());
    dev.refuses(&below_a_file, 4, "n1 cannot use the archive");
    dev.signal("n3", rustix::process::Signal::TERM);
    dev.wait_for_end("n3");
    dev.refuses(&start, 3, "name it with --without");

    let wrong_key = [place.variables(), vec![("AWS_SECRET_ACCESS_KEY", "wrong")]].concat();
    for (variables, reason) in
        [(elsewhere.variables(), "give all nodes the same bucket"), (wrong_key, "check the keys")]
    {
        let _n3 = Process::start_with(strings(&dev.node("n3")["argv"]).into_iter().skip(1), &variables);
        eventually("n3 serves", || {
            (dev.json("status --probe")["nodes"][2]["health"] == "serving").then_some(())
        });
        dev.refuses(&start, 4, reason);
    }
    assert!(!elsewhere.path().exists());
    dev.run(&format!("{start} --without n3")).succeeds();

    Dev::start_with("--nodes 3 --ranges 1", &place.variables()).refuses(&start, 4, "belongs to cluster");
}

#[test]
fn a_node_that_has_missed_the_start_of_a_backup_cannot_say_that_there_is_none() {
    let (place, dev) = (Place::folder(), Dev::start("--nodes 3 --ranges 1"));
    dev.signal("n1", rustix::process::Signal::KILL);
    dev.wait_for_end("n1");
    let at_n2 = |line: &str| tessera(&format!("{line} --addr {}", dev.text("n2", "addr")));
    at_n2(&format!("backup start --to {} --without n1", place.url)).succeeds();
    let signal_others = |signal| ["n2", "n3"].map(|name| dev.signal(name, signal));
    signal_others(rustix::process::Signal::STOP);
    let _n1 = dev.start_again("n1");
    eventually("n1 answers", || (dev.run("settings").code == Some(0)).then_some(()));
    let stopped = dev.run("backup stop");
    signal_others(rustix::process::Signal::CONT);
    stopped.fails(3, "too few to tell");
    let stopped =
        eventually("the others answer", || Some(dev.run("backup stop")).filter(|it| it.code == Some(0)));
    assert!(stopped.stdout.contains("Nothing more is written"), "{stopped:?}");
}
