//! Finding out who puts load on the cluster, and on which keys.

use rustix::process::Signal;
use serde_json::{Value, json};
use tessera_api::pb;
use tessera_client::Tls;

use crate::harness::{Dev, eventually, strings, tessera};

fn row<'a>(top: &'a Value, table: &str, field: &str, name: &str) -> Option<&'a Value> {
    top[table].as_array()?.iter().find(|row| row[field] == name)
}

/// One of a row's rates as a multiple of another, which does not depend on when the requests came.
fn ratio(row: &Value, of: &str, to: &str) -> f64 {
    row["per_second"][of].as_f64().unwrap() / row["per_second"][to].as_f64().unwrap()
}

fn is_near(figure: f64, expected: f64) -> bool {
    (figure / expected - 1.0).abs() < 0.1
}

/// The twenty rows of the payroll have 110 bytes each.
fn with_payroll(options: &str) -> Dev {
    let dev = Dev::start(options);
    let puts = Vec::from_iter((10..30).map(|number| format!("put payroll/{number} {}", "x".repeat(100))));
    dev.spawn(["txn"].into_iter().chain(puts.iter().map(String::as_str))).wait().succeeds();
    dev
}

#[tokio::test(flavor = "multi_thread")]
async fn callers_keys_and_spans_are_named_and_keys_only_to_those_who_may_read_them() {
    let dev = with_payroll("--nodes 3 --ranges 3 --tls -- --trace-after 1us");
    for line in ["read-only reports --prefix payroll/", "read-write wallet --prefix acct/", "watch oncall"] {
        dev.certify(line);
    }
    let load = || {
        dev.run_as("reports", "scan --prefix payroll/").succeeds();
        dev.run_as("wallet", "put acct/café 1234567890").succeeds();
    };
    let top = eventually("the figures fit the load", || {
        load();
        let top = dev.json("top --limit 100");
        let (reports, span) =
            (row(&top, "callers", "caller", "reports")?, row(&top, "spans", "start", "payroll/")?);
        let key = row(&top, "keys", "key", "acct/café")?;
        let scans_fit =
            |it| is_near(ratio(it, "rows", "scans"), 20.0) && is_near(ratio(it, "bytes", "rows"), 110.0);
        (scans_fit(reports) && scans_fit(span) && is_near(ratio(key, "bytes", "writes"), 20.0))
            .then_some(())?;
        assert_eq!(
            [&span["end"], &span["main_caller"], &key["main_caller"]],
            ["payroll0", "reports", "wallet"]
        );
        assert!(reports["from"].as_str().unwrap().starts_with("127.0.0.1:"), "{top}");
        Some(top)
    });
    assert_eq!((&top["nodes"], &top["silent"]), (&json!(3), &json!([])));

    let shown = |holder: &str, line: &str| {
        load();
        let text = dev.run_as(holder, line).succeeds();
        ["CALLER  ", "acct/café", "payroll/ to payroll0"].map(|words| text.contains(words))
    };
    assert_eq!(shown("admin", "top --by key --limit 100"), [false, true, true]);
    assert_eq!(shown("admin", "top --by caller"), [true, false, false]);
    assert_eq!(shown("oncall", "top"), [true, false, false]);
    dev.run_as("oncall", "top --by key").fails(8, "may not inspect");
    dev.run_as("wallet", "top --by caller").fails(8, "may not inspect");
    let (oncall, mut callers) = (Tls::load(dev.certs("oncall")).unwrap(), 0);
    load();
    for name in ["n1", "n2", "n3"] {
        let mut node = tessera_client::admin(&dev.text(name, "addr"), Some(&oncall)).unwrap();
        let told = node.top(pb::TopRequest { limit: u32::MAX, order: 99 }).await.unwrap().into_inner();
        assert!(told.keys.is_empty() && told.spans.is_empty(), "{told:?}");
        callers += told.callers.len();
    }
    assert!(callers >= 2);

    let traces = dev.json("trace --full --limit 100");
    let scan = row(&traces, "traces", "caller", "reports").unwrap();
    assert_eq!(scan["scans"], json!([{"start": "payroll/", "end": "payroll0"}]));
    assert_eq!(strings(&row(&traces, "traces", "caller", "wallet").unwrap()["keys"]), ["acct/café"]);
    let text = dev.run("trace --full --limit 100").succeeds();
    assert!(text.contains("Caller: reports, from 127.0.0.1:") && text.contains("Scan: payroll/ to payroll0"));
    dev.run_as("oncall", "trace").fails(8, "may not inspect");
}

#[test]
fn without_tls_a_caller_is_an_address_and_silent_nodes_are_named() {
    let dev = with_payroll("--nodes 5 --ranges 1");
    let (long, (_, idle)) = ("k".repeat(4000), dev.placement(&dev.ranges()[0]));
    let absent = idle.iter().rfind(|name| *name != "n1").unwrap();
    dev.signal(absent, Signal::STOP);
    let ended = eventually("the load shows", || {
        dev.run("scan payroll/2 --reverse").succeeds();
        dev.run("scan payroll/1").succeeds();
        dev.run("scan payroll/2").succeeds();
        dev.run(&format!("put {long} 1")).succeeds();
        let ended = dev.run("top --sort bytes --limit 100 --json");
        ["\"reverse\":true", "\"reverse\":false", "kkk"]
            .iter()
            .all(|it| ended.stdout.contains(it))
            .then_some(ended)
    });
    dev.signal(absent, Signal::CONT);
    assert!(ended.stderr.contains(&format!("no answer from {absent}")), "{ended:?}");
    let top: Value = serde_json::from_str(&ended.succeeds()).unwrap();
    assert_eq!((&top["nodes"], strings(&top["silent"])), (&json!(4), vec![&**absent]));
    assert_eq!(top["callers"][0]["caller"], "127.0.0.1");
    assert_eq!(top["keys"][0]["key"], format!("{}…", &long[..128]));
    let spans =
        top["spans"].as_array().unwrap().iter().map(|it| json!([it["start"], it["end"], it["reverse"]]));
    assert_eq!(Value::from_iter(spans), json!([["payroll/1", null, false], ["payroll/2", null, true]]));
    tessera("top --limit 0").fails(2, "invalid value");
}
