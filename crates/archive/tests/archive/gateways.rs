//! A gateway before the bucket gives answers of its own.

use std::sync::{Arc, Mutex};

use tessera_archive::*;
use tessera_model::Timestamp;

use crate::proxy::{self, Answer, NO_LISTING, NO_ROUTE, NOTICE, REDIRECT, SHORT_LISTING};
use crate::s3::{Server, URL, at};
use crate::support::*;

/// Is given each request's head, which it may change.
type Rule = Box<dyn FnMut(&mut String) -> Option<Answer> + Send>;

struct Gateway {
    rule: Arc<Mutex<Rule>>,
    options: Options,
    _server: Server,
}

impl Gateway {
    fn start() -> Self {
        let rule = Arc::new(Mutex::new(Box::new(|_: &mut String| None) as Rule));
        let (server, shared) = (Server::start(), rule.clone());
        let endpoint = proxy::start(&server.endpoint, move |mut request| {
            let own = shared.lock().unwrap()(&mut request.head);
            own.map_or_else(|| request.forward(), |own| Ok(request.answer(own)))
        });
        Self { rule, options: at(&endpoint, &[]), _server: server }
    }

    fn set(&self, rule: impl FnMut(&mut String) -> Option<Answer> + Send + 'static) {
        *self.rule.lock().unwrap() = Box::new(rule);
    }

    /// Runs the work again and again, and each time gives this answer to another one of the requests with these words.
    fn spoil_each(&self, words: &'static str, answer: Answer, mut work: impl FnMut()) {
        for victim in 1.. {
            let seen = Arc::new(Mutex::new(0));
            let count = seen.clone();
            self.set(move |head| {
                let mut count = count.lock().unwrap();
                head.contains(words).then(|| *count += 1)?;
                (*count == victim).then_some(answer)
            });
            work();
            if *seen.lock().unwrap() < victim {
                assert!(victim > 1, "no request has {words}");
                return self.set(|_| None);
            }
        }
    }
}

#[test]
fn no_false_answer_passes_for_the_end_of_the_archive_or_for_a_lost_cursor() {
    let gateway = Gateway::start();
    let archive = Archive::create(URL, CLUSTER, gateway.options.clone()).unwrap();
    base(10).write(&archive, &[]);
    for times in [10..100, 100..150, 150..200, 200..210] {
        ship(&archive, 1, all(times.clone()), &[put(times.start, "paid", "1")]);
    }
    for (words, answer) in
        [("GET ", NO_ROUTE), ("GET ", REDIRECT), ("list-type", NO_LISTING), ("list-type", SHORT_LISTING)]
    {
        gateway.spoil_each(words, answer, || match archive.newest() {
            Ok(at) => assert_eq!(at, Timestamp(210), "{answer:?}"),
            Err(error) => assert!(error.may_pass(), "{answer:?}: {error}"),
        });
        gateway.spoil_each(words, answer, || {
            let refusal = archive.follow(Some(since(120)), FeedOptions::default()).err();
            assert!(refusal.as_ref().is_none_or(Error::may_pass), "{answer:?}: {refusal:?}");
        });
    }
}

#[test]
fn an_upload_that_never_reached_the_bucket_fails() {
    let gateway = Gateway::start();
    let archive = Archive::create(URL, CLUSTER, gateway.options.clone()).unwrap();
    for (words, answer) in
        [("PUT ", REDIRECT), ("PUT ", NOTICE), ("", REDIRECT), ("", NOTICE), ("/slices/", NOTICE)]
    {
        gateway.set(move |head| head.contains(words).then_some(answer));
        let mut object = archive.slice_writer(node(1));
        object.add(all(10..20), NEVER, []).unwrap();
        assert!(archive.put(&mut object.finish().unwrap()).is_err(), "{words} {answer:?}");
    }
}

#[test]
fn a_bucket_that_answers_no_range_fails_the_probe() {
    let (gateway, probe) = (Gateway::start(), Probe { nonce: 1, is_first: true, is_trial: false });
    gateway.set(|head| head.contains("\nrange: bytes=1-").then_some(("200 OK", "the whole object")));
    fails_with(probe.run(URL, CLUSTER, gateway.options.clone()), &["notes/probe"]);
    gateway.set(|_| None);
    fails_with(Archive::open(URL, gateway.options.clone()), &["no archive"]);
    assert!(probe.run(URL, CLUSTER, gateway.options.clone()).unwrap());
}

#[test]
fn a_full_bucket_is_pruned_and_then_takes_the_note_of_that() {
    let gateway = Gateway::start();
    let archive = Archive::create(URL, CLUSTER, gateway.options.clone()).unwrap();
    [10..40, 40..90].into_iter().for_each(|times| _ = ship(&archive, 1, all(times), &[]));
    [10, 50].into_iter().for_each(|at| _ = base(at).write(&archive, &[]));
    let mut is_full = true;
    gateway.set(move |head| {
        is_full &= !head.starts_with("DELETE") && !head.contains("?delete");
        (is_full && head.starts_with("PUT")).then_some(("403 Forbidden", "<Code>QuotaExceeded</Code>"))
    });
    assert_eq!(archive.prune(Timestamp(80)).unwrap().objects, 3);
    fails_with(cut(&archive, 20), &["pruned"]);
}

#[test]
fn a_large_upload_may_take_longer_than_any_other_request() {
    let gateway = Gateway::start();
    let mut options = gateway.options.clone();
    options.variables.push(("AWS_TIMEOUT".into(), "5s".into()));
    let archive = Archive::create(URL, CLUSTER, options).unwrap();
    gateway.set(|head| {
        std::thread::sleep(std::time::Duration::from_secs(if head.starts_with("PUT") { 6 } else { 0 }));
        None
    });
    archive.park((Timestamp(1), 1), &vec![7; 6 << 20]).unwrap();
}

/// The first try would wait for a minute, and then fail.
#[test]
fn a_large_upload_that_is_never_answered_is_sent_again() {
    let (server, has_swallowed) = (Server::start(), Mutex::new(false));
    let endpoint = proxy::start(&server.endpoint, move |request| {
        let is_large = request.head.starts_with("PUT") && request.head.contains("/parked/");
        if is_large && !std::mem::replace(&mut *has_swallowed.lock().unwrap(), true) {
            std::thread::sleep(std::time::Duration::MAX);
        }
        request.forward()
    });
    let archive = Archive::create(URL, CLUSTER, at(&endpoint, &[("AWS_TIMEOUT", "5s")])).unwrap();
    archive.park((Timestamp(1), 1), &vec![7; 6 << 20]).unwrap();
    assert_eq!(archive.read_parked((Timestamp(1), 1), 0..2).unwrap(), [7, 7]);
}

/// An upload that a gateway has cut short fails, and the node then parks the file again.
#[test]
fn a_parked_file_that_was_cut_short_is_stored_anew() {
    let ((folder, archive), name) = (fresh(), (Timestamp(1), 1));
    archive.park(name, b"writes").unwrap();
    std::fs::write(&files(&folder.path().join("parked"))[0], b"wri").unwrap();
    archive.park(name, b"writes").unwrap();
    assert_eq!(archive.read_parked(name, 0..6).unwrap(), b"writes");
}
