use serde_json::Value;
use tessera_client::{Client, Transaction};
use uuid::Uuid;

use crate::harness::{Dev, Ended, tessera};

#[test]
fn keys_are_written_read_scanned_and_deleted() {
    let dev = Dev::start("--nodes 3 --ranges 4");
    for line in ["put acct/1 -5", r"put acct/5 a\x00\xff", "put acct/9 c", "put other d"] {
        assert_eq!(dev.run(line).succeeds(), "committed");
    }
    assert_eq!(dev.run("get acct/5").succeeds(), r"a\x00\xff");
    assert_eq!(dev.run("scan acct/1 acct/9").succeeds(), "acct/1  -5\nacct/5  a\\x00\\xff");
    let page = dev.json("scan --prefix acct/ --reverse --limit 1");
    assert_eq!((&page["entries"][0]["key"], &page["more"]), (&"acct/9".into(), &true.into()));
    dev.run("delete acct/5").succeeds();
    dev.run("get acct/5").fails(7, "there is no key acct/5");
    dev.run(r"put \xffmap x").fails(2, "reserved");
}

#[test]
fn a_transaction_runs_once_and_its_outcome_is_kept() {
    let dev = Dev::start("--nodes 3 --ranges 4");
    dev.run("put acct/1 50").succeeds();
    let pay = |uuid: Uuid| {
        let steps = ["if acct/1 >= 30", "add acct/1 -30", "add acct/9 30"];
        dev.spawn(["txn", "--json", "--id", "acct/1", &uuid.to_string()].into_iter().chain(steps)).wait()
    };
    let receipt = |uuid| serde_json::from_str::<Value>(&pay(uuid).stdout).unwrap();
    let [paid, declined, late] = [(); 3].map(|()| Uuid::now_v7());

    assert_eq!(receipt(paid)["verdict"], "committed");
    assert_eq!(receipt(paid)["replayed"], true);
    assert_eq!(dev.run("get acct/1").succeeds(), "20");
    pay(declined).fails(6, "applied nothing");

    assert_eq!(dev.run(&format!("outcome acct/1 {paid}")).succeeds(), "committed");
    let outcome = |line: String| {
        let ended = dev.run(&format!("outcome acct/1 {line}"));
        (ended.code.unwrap(), ended.stdout.trim_end().to_owned())
    };
    assert_eq!(outcome(declined.to_string()), (6, "guard failed at index 0".into()));
    assert_eq!(outcome(format!("{late} --peek --json")), (5, r#"{"verdict":"not seen"}"#.into()));
    assert_eq!(outcome(late.to_string()), (6, "cancelled".into()));
    assert_eq!(receipt(late)["verdict"], "cancelled");
}

#[test]
fn only_a_plain_add_prints_its_sum() {
    let dev = Dev::start("--nodes 3");
    dev.run("put alice 50").succeeds();
    let pay = || dev.spawn(["txn", "if alice >= 30", "quiet-add alice -30", "add bob 30"]).wait();
    let printed = pay().succeeds();
    assert!(printed.ends_with("bob  30") && !printed.contains("quiet-add"), "{printed}");
    pay().fails(6, "applied nothing");
    assert_eq!(["get alice", "get bob"].map(|line| dev.run(line).succeeds()), ["20", "30"]);
}

#[test]
fn a_wide_space_neither_ends_a_key_nor_is_dropped_from_a_value() {
    let dev = Dev::start("--nodes 3");
    let run = |words: [&str; 2]| dev.spawn(words).wait();
    run(["txn", "put a \u{a0}900\u{3000}"]).succeeds();
    run(["txn", "put a\u{3000}b 50"]).fails(2, r"\xe3\x80\x80");
    run(["txn", r"put a\xe3\x80\x80b 50"]).succeeds();
    assert_eq!(dev.json("get a")["value"], "\u{a0}900\u{3000}");
    assert_eq!(run(["get", "a\u{3000}b"]).succeeds(), "50");
}

#[test]
fn without_a_cluster_a_command_says_what_to_do() {
    tessera("status --addr 127.0.0.1:1").fails(3, "tessera dev");
    tessera("get a --addr 127.0.0.1:1").fails(3, "127.0.0.1:1");
    let id = format!("a {}", Uuid::now_v7());
    tessera(&format!("outcome {id} --addr 127.0.0.1:1")).fails(5, "127.0.0.1:1");
    tessera(&format!("txn --id {id} --addr 127.0.0.1:1")).fails(5, "127.0.0.1:1");
    tessera("node add --dir /nonexistent").fails(3, "tessera serve --join");
    tessera("txn frobnicate").fails(2, "tessera txn --help");
}

#[test]
fn a_printed_id_is_the_same_after_a_shell_or_two() {
    let dev = Dev::start("--nodes 3");
    for key in
        ["acct/1", r"acct/\x00\x0009", r"a\\b", "$HOME", "it's", r"a\x20b", "-a", "~", "*", "é", "hex:61"]
    {
        let step = format!("add {key} 1");
        let said = dev.spawn(["txn", &step]).wait().succeeds();
        let mut id = said.split(['(', ')']).nth(1).unwrap().strip_prefix("id ").unwrap().to_owned();
        // As with `ssh HOST tessera outcome ...`, where the words are joined and read again.
        for _ in 0..2 {
            let shell = std::process::Command::new("sh").args(["-c", &format!("printf '%s ' {id}")]).output();
            id = String::from_utf8(shell.unwrap().stdout).unwrap().trim_end().into();
            assert_eq!(dev.run(&format!("outcome {id}")).succeeds(), "committed", "{key}");
        }
        dev.spawn(["txn", &step, "--id"].into_iter().chain(id.split(' '))).wait().succeeds();
        assert_eq!(dev.spawn(["get", &key.replace('-', r"\x2d")]).wait().succeeds(), "1");
    }
}

#[tokio::test]
async fn an_id_that_is_pasted_from_a_log_is_the_same() {
    let dev = Dev::start("--nodes 3");
    let client = Client::connect([dev.address()]).await.unwrap();
    for key in [&b"acct/1"[..], b"acct/\x00\x0009", b"$HOME", b"it's", b"-a"] {
        let logged = client.transact(Transaction::new().add(key, 1)).await.unwrap().id.unwrap().to_string();
        let (uuid, home_key) = logged.split_once(" at ").unwrap();
        let line = format!("printf '%s ' {home_key} {uuid}");
        let id = std::process::Command::new("sh").args(["-c", &line]).output().unwrap().stdout;
        let command = format!("outcome {}", String::from_utf8(id).unwrap().trim_end());
        assert_eq!(dev.run(&command).succeeds(), "committed", "{logged}");
    }
}

#[test]
fn an_id_that_is_given_twice_is_refused() {
    let id = format!("--id a {}", Uuid::now_v7());
    tessera(&format!("txn {id} {id} --addr 127.0.0.1:1")).fails(2, "multiple times");
}

#[test]
fn an_argument_that_looks_like_help_is_no_success() {
    let outcomes = ["-hQ9x", "-h", "--help"].map(|key| format!("outcome {key} {}", Uuid::now_v7()));
    let others = [
        "put a -hQ9x",
        "put a -h",
        "put -h a",
        "put -h -h",
        "put -hQ9x help",
        "delete -hQ9x",
        "delete -hh",
        "scan a -h",
        "scan --prefix -hQ9x",
        "scan --prefix -h",
        "node remove -host",
    ];
    for line in outcomes.iter().map(String::as_str).chain(others) {
        tessera(&format!("--addr 127.0.0.1:1 {line}")).fails(2, "error");
    }
    for line in ["-h", "help", "help put", "put -h", "range --help", "range move -h", "serve --small --help"]
    {
        assert!(tessera(line).succeeds().contains("Usage:"), "{line}");
    }
    assert!(tessera("--version").succeeds().starts_with("tessera "));
}

#[test]
fn output_that_is_lost_is_no_success() {
    let dev = Dev::start("--nodes 3");
    for line in
        ["put a 1", "get a", "get a --json", "scan", "status", "completions bash", "--help", "--version"]
    {
        let run = |stdout: std::process::Stdio| {
            let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tessera"));
            command.args(line.split(' ')).env("TESSERA_ADDR", dev.address()).stdout(stdout).output().unwrap()
        };
        let full = run(std::fs::File::create("/dev/full").unwrap().into());
        assert_eq!(full.status.code(), Some(1), "{line}");
        assert!(String::from_utf8_lossy(&full.stderr).contains("output cannot be written"), "{full:?}");
        let (_, unread) = std::io::pipe().unwrap();
        assert!(run(unread.into()).status.success(), "{line}");
    }
}

/// With a byte order mark, as Windows PowerShell's `>` saves it.
pub fn in_utf16(text: &str, order: fn(u16) -> [u8; 2]) -> Vec<u8> {
    [0xFEFF].into_iter().chain(text.encode_utf16()).flat_map(order).collect()
}

fn run_steps(dev: &Dev, steps: impl AsRef<[u8]>) -> Ended {
    let file = dev.folder().join("steps");
    std::fs::write(&file, steps).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tessera"));
    command.args(["txn", "--addr", &dev.address()]).stdin(std::fs::File::open(file).unwrap());
    let ended = command.output().unwrap();
    let [stdout, stderr] = [ended.stdout, ended.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    Ended { code: ended.status.code(), stdout, stderr }
}

#[test]
fn steps_mean_the_same_however_their_file_was_saved() {
    let dev = Dev::start("--nodes 3");
    let steps =
        "# Rent\nput zoë 100\n\n  # for May\nadd zoë -30\nput note #ff0000\nappend note \\x20\\x23 a#b\n";
    let windows = steps.replace('\n', "\r\n");
    let utf16 = [u16::to_le_bytes, u16::to_be_bytes].map(|order| in_utf16(&windows, order));
    for file in [steps.into(), format!("\u{feff}{windows}").into()].into_iter().chain(utf16) {
        run_steps(&dev, file).succeeds();
        assert_eq!(["get zoë", "get note"].map(|line| dev.run(line).succeeds()), ["70", "#ff0000 # a#b"]);
        run_steps(&dev, "delete zoë\ndelete note").succeeds();
    }
}

#[test]
fn neither_a_later_step_nor_a_comment_becomes_part_of_a_value() {
    let dev = Dev::start("--nodes 3");
    dev.run("put alice 7").succeeds();
    for steps in
        ["put alice 100\radd alice -30\r", "# Rent\rput alice 100\r", "put bob 1\nappend alice 0\rget bob\n"]
    {
        run_steps(&dev, steps).fails(2, "carriage return (CR)");
    }
    for steps in ["put alice 100\radd alice -30", "put alice 100\nadd alice -30"] {
        dev.spawn(["txn", steps]).wait().fails(2, "a step is one line");
    }
    for mark in ['\x0b', '\x0c', '\u{85}', '\u{2028}', '\u{2029}', '\u{feff}'] {
        run_steps(&dev, format!("put alice 100{mark}add alice -30"))
            .fails(2, "line 1 has a control character");
    }
    for step in [
        "put alice 100 # rent",
        "put alice 100\t#rent",
        "put alice 100# rent",
        "put alice # none",
        "put alice #",
        "append alice 0 #",
        "if alice = 7 # still",
    ] {
        run_steps(&dev, format!("put bob 1\n{step}\n")).fails(2, "a comment needs a line of its own");
        dev.spawn(["txn", step]).wait().fails(2, r"write it as \x23");
    }
    run_steps(&dev, "add alice 1 # rent").fails(2, "line 1, 'add alice 1 # rent'");
    run_steps(&dev, "put alice 100\0put bob 1\0")
        .fails(2, r"control character; if it is meant, write it as \x00");
    run_steps(&dev, "put alice 100\x1a").fails(2, r"\x1a");
    run_steps(&dev, b"put alice zo\xeb").fails(2, "not text in UTF-8");
    assert_eq!(dev.run("scan").succeeds(), "alice  7");
}
