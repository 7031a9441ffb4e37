//! A server keeps its certificate if its callers would refuse the new one.

use std::time::{Duration, SystemTime};

use tessera_access::{Authority, Identity, Role, Tls};

/// Begins with a certificate for `a.example` and 10.0.0.1, and says whether the renewal is taken up.
fn is_taken_up(role: Role, addresses: &[&str], (new_role, new_hosts): (Role, &[&str])) -> bool {
    let (folder, day) = (tempfile::tempdir().unwrap(), Duration::from_secs(24 * 60 * 60));
    let authority = Authority::create(folder.path(), SystemTime::now() + 9 * day).unwrap();
    let issue = |role, hosts: &[&str], days| {
        let holder =
            Identity { name: "s1".into(), role, prefixes: vec![], expires: SystemTime::now() + days * day };
        authority.issue(&holder, &Vec::from_iter(hosts.iter().map(|&host| host.into()))).unwrap()
    };
    let tls = Tls::load(issue(role, &["a.example", "10.0.0.1"], 1)).unwrap();
    tls.serve_at(addresses).unwrap();
    let first_expiry = tls.expires();
    issue(new_role, new_hosts, 2);
    let is_taken_up = tls.reload().is_ok();
    assert_eq!(tls.expires() > first_expiry, is_taken_up);
    is_taken_up
}

#[test]
fn a_node_needs_every_host_that_it_advertises() {
    let both = ["a.example:7401", "10.0.0.1:7402"];
    assert!(!is_taken_up(Role::Node, &both, (Role::Node, &["a.example"])));
    assert!(is_taken_up(Role::Node, &both[..1], (Role::Node, &["a.example"])));
    assert!(!is_taken_up(Role::Node, &both[..1], (Role::Feed, &["a.example"])));
}

#[test]
fn a_feed_s_server_needs_one_of_its_earlier_hosts_and_a_role_that_serves() {
    assert!(!is_taken_up(Role::Feed, &[], (Role::Feed, &["b.example"])));
    assert!(is_taken_up(Role::Feed, &[], (Role::Feed, &["b.example", "10.0.0.1"])));
    assert!(!is_taken_up(Role::Feed, &[], (Role::Admin, &["a.example"])));
}
