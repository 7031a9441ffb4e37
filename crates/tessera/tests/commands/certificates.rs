//! Certificates change under a running cluster.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::time::Duration;

use tessera_api::pb;
use tessera_client::Tls;
use tokio::time::{sleep, timeout};

use crate::access::connect;
use crate::harness::{Dev, Process, eventually, tessera};
use crate::operating::Deposits;

const NODES: [&str; 3] = ["n1", "n2", "n3"];
const HOLDERS: [&str; 4] = ["n1", "n2", "n3", "admin"];

/// Returns a future that keeps the connection busy until it is cut.
async fn open_connection(dev: &Dev, holder: &str) -> impl Future<Output = ()> + use<> {
    let mut admin =
        tessera_client::admin(&dev.address(), Some(&Tls::load(dev.certs(holder)).unwrap())).unwrap();
    let mut works = async move || admin.routing(pb::RoutingRequest::default()).await.is_ok();
    assert!(works().await);
    async move {
        let busy = async {
            while works().await {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(Duration::from_secs(120), busy).await.expect("the connection is cut");
    }
}

/// Changes every holder's files, and waits until all have taken them up.
fn roll_out(dev: &Dev, client: &Tls, change: impl Fn(&str)) {
    let reloads = |name| dev.log(name).matches("reloaded the certificates").count();
    let before = NODES.map(reloads);
    HOLDERS.into_iter().for_each(change);
    for (name, before) in NODES.into_iter().zip(before) {
        eventually("the node has reloaded", || (reloads(name) > before).then_some(()));
    }
    client.reload().unwrap();
}

fn replace(path: &Path, contents: &[u8]) {
    fs::write(path.with_extension("new"), contents).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_is_replaced_under_load_and_the_old_one_is_shut_out() {
    let dev = Dev::start("--nodes 3 --ranges 2 --tls");
    let (old, new) = (dev.certs(""), dev.folder().join("new"));
    let issue = |line: &str| tessera(&format!("cert {line} --dir {}", new.display()));
    issue("ca").succeeds();
    issue("ca").fails(78, "never replaced");
    assert_eq!(fs::metadata(new.join("ca.key")).unwrap().permissions().mode() & 0o077, 0);
    let [old_trust, new_trust] = [&old, &new].map(|folder| fs::read(folder.join("ca.crt")).unwrap());
    let both = [&new_trust[..], &old_trust].concat();

    issue("admin stranger").succeeds();
    replace(&new.join("stranger/ca.crt"), &both);
    let as_stranger = format!("status --certs {}", new.join("stranger").display());
    dev.run(&as_stranger).fails(3, "same authority");
    dev.certify("admin thief");
    replace(&dev.certs("thief/ca.crt"), &both);
    let thief = tokio::spawn(open_connection(&dev, "thief").await);

    let client = connect(&dev, "admin").await;
    let (tls, deposits) = (client.options().tls.clone().unwrap(), Deposits::start(&client));
    roll_out(&dev, &tls, |holder| replace(&dev.certs(holder).join("ca.crt"), &both));
    roll_out(&dev, &tls, |holder| {
        issue(&if holder == "admin" {
            "admin admin".into()
        } else {
            format!("node {holder} --host 127.0.0.1")
        })
        .succeeds();
        for file in ["tls.key", "tls.crt"] {
            replace(&dev.certs(holder).join(file), &fs::read(new.join(holder).join(file)).unwrap());
        }
    });
    assert!(!thief.is_finished());
    roll_out(&dev, &tls, |holder| replace(&dev.certs(holder).join("ca.crt"), &new_trust));

    thief.await.unwrap();
    deposits.flow().await;
    deposits.check().await;
    dev.run(&as_stranger).succeeds();
    dev.run_as("thief", "status").fails(3, "same authority");
}

#[tokio::test]
async fn an_open_connection_ends_with_its_certificate() {
    let dev = Dev::start("--nodes 3 --tls");
    dev.certify("admin visitor --valid-for 8s");
    open_connection(&dev, "visitor").await.await;
    dev.run_as("visitor", "status").fails(78, "expired");
}

#[test]
fn a_renewal_keeps_who_may_read_the_files() {
    let folder = tempfile::tempdir().unwrap();
    let cert = |line| tessera(&format!("cert {line} --dir {}", folder.path().display())).succeeds();
    cert("ca");
    cert("node n1 --host localhost");
    let files = ["tls.key", "tls.crt", "ca.crt"].map(|name| folder.path().join("n1").join(name));
    for file in &files {
        fs::set_permissions(file, fs::Permissions::from_mode(0o440)).unwrap();
        if rustix::process::geteuid().is_root() {
            chown(file, Some(65532), Some(65533)).unwrap();
        }
    }
    let readers =
        || files.each_ref().map(|it| it.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap());
    let (before, key) = (readers(), fs::read(&files[0]).unwrap());
    cert("node n1 --host localhost");
    assert_eq!(readers(), before);
    assert_ne!(fs::read(&files[0]).unwrap(), key);
}

#[test]
fn a_server_that_starts_during_a_renewal_reads_its_files_again() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().display();
    tessera(&format!("cert ca --dir {path}")).succeeds();
    for server in
        [format!("serve --name n1 --data-dir {path}/data"), format!("feed serve --from file://{path}")]
    {
        tessera(&format!("cert admin alice --dir {path}")).succeeds();
        let (key, new_key) = (folder.path().join("alice/tls.key"), folder.path().join("new.key"));
        fs::rename(&key, &new_key).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&key).status().unwrap().success());
        let mut server = Process::start(format!("{server} --certs {path}/alice").split(' '));
        // This opens once the server reads, which then finds the key empty.
        let pipe = fs::File::create(&key).unwrap();
        fs::rename(&new_key, &key).unwrap();
        drop(pipe);
        // It can say so only of files that it has taken up.
        server.wait().fails(78, "the certificate is for alice");
    }
}

#[test]
fn a_node_whose_certificate_may_soon_do_is_started_again() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().display();
    tessera(&format!("cert ca --dir {path}")).succeeds();
    tessera(&format!("cert node n1 --host 127.0.0.1 --valid-for 1s --dir {path}")).succeeds();
    std::thread::sleep(std::time::Duration::from_secs(3));
    tessera(&format!("serve --name n1 --data-dir {path}/data --certs {path}/n1")).fails(72, "expired");

    tessera(&format!("cert node n2 --host 127.0.0.1 --dir {path}")).succeeds();
    fs::copy(format!("{path}/n1/tls.key"), format!("{path}/n2/tls.key")).unwrap();
    tessera(&format!("serve --name n2 --data-dir {path}/data --certs {path}/n2")).fails(72, "tls.key");

    let unit = include_str!("../../../../deploy/tessera.service");
    let last = unit.lines().find_map(|line| line.strip_prefix("RestartPreventExitStatus=")).unwrap();
    assert!(!last.split(' ').any(|code| code == "72"));
}

#[test]
fn files_that_do_not_fit_leave_the_old_ones_in_use() {
    let dev = Dev::start("--nodes 3 --tls");
    fs::copy(dev.certs("n2/tls.key"), dev.certs("n1/tls.key")).unwrap();
    for file in ["tls.key", "tls.crt"] {
        fs::copy(dev.certs("n3").join(file), dev.certs("n2").join(file)).unwrap();
    }
    for name in ["n1", "n2"] {
        dev.wait_for_log(name, "keeping the certificates in use");
    }
    dev.run("put key value").succeeds();
    dev.run_as("n1", "status").fails(78, "tls.key");
}
