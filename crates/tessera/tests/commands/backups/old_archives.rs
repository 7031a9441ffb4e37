//! Archives, exports and cursors that releases of cluster versions 8 to 10 wrote, by `scripts/upgrade/write_archive.py`.

use std::fs;

use serde_json::Value;
use tessera_client::feed::{Feed, Options};

use super::place::{Place, decoded, lines_of, row_lines, time};
use crate::feeds::serve;
use crate::folders::shell;
use crate::harness::{Dev, tessera};

/// The archive, the export and the feed that the release printed, and their time.
fn unpack(sample: u32) -> (Place, String, Vec<Value>, u64) {
    let place = Place::folder();
    let packed =
        format!("{}/../../testing/formats/samples/archive-v{sample}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    shell(&format!("tar -xzf '{packed}' -C {}", place.path().parent().unwrap().display()));
    let [export, feed] = ["export.jsonl", "feed.jsonl"]
        .map(|name| fs::read_to_string(place.path().with_file_name(name)).unwrap());
    let feed = lines_of(&feed);
    let at = time(&feed.last().unwrap()["resolved"]);
    (place, export, feed, at)
}

fn transactions(lines: &[Value]) -> Vec<&Value> {
    lines.iter().filter(|line| line["resolved"].is_null()).collect()
}

#[test]
fn old_archives_are_restored_with_their_rows_and_outcomes() {
    restore(8, "", 11);
    restore(9, " --cluster-version 9", 9);
    restore(9, "", 11);
    restore(10, " --cluster-version 10", 10);
    restore(10, "", 11);
}

#[test]
fn old_exports_are_imported_whole() {
    for sample in [8, 9, 10] {
        let ((old, export, ..), place) = (unpack(sample), Place::folder());
        let file = old.path().with_file_name("export.jsonl");
        tessera(&format!("import {} --to {}", file.display(), place.url)).succeeds();
        assert_eq!(row_lines(&place.run("export").succeeds()), old_rows(&export));
    }
}

fn restore(sample: u32, flags: &str, version: u64) {
    let (place, export, feed, at) = unpack(sample);
    assert!(place.window().contains(&at));
    assert_eq!(row_lines(&place.run("export").succeeds()), old_rows(&export));

    let dev = Dev::start(&format!("--nodes 3 --restore {}{flags}", place.url));
    assert_eq!(dev.json("status")["cluster_version"], version);
    let copy = Place::folder();
    dev.run(&format!("backup start --to {}", copy.url)).succeeds();
    assert_eq!(row_lines(&copy.run("export").succeeds()), old_rows(&export));
    let all = transactions(&feed);
    let id = |line: &Value| {
        format!("{} {}", decoded(&line["id"]["home_key"]), line["id"]["uuid"].as_str().unwrap())
    };
    assert!(dev.run(&format!("outcome {}", id(all[0]))).succeeds().contains("committed"));
    assert!(dev.run(&format!("outcome {}", id(all[all.len() - 1]))).stdout.contains("guard"));
}

#[tokio::test]
async fn each_old_cursor_goes_on_where_it_was() {
    follow_cursors(8).await;
    follow_cursors(9).await;
    follow_cursors(10).await;
}

async fn follow_cursors(sample: u32) {
    let (place, _, feed, at) = unpack(sample);
    let (_server, address) = serve(&format!("feed serve --from {}", place.url));
    let cursor = |line: &Value| line["cursor"].as_str().unwrap().to_owned();
    let some = feed.iter().enumerate().filter(|(index, line)| index % 40 == 0 || !line["resolved"].is_null());
    for (index, line) in some {
        let rest = transactions(&feed[index + 1..]);
        let printed = lines_of(&place.run(&format!("feed --after {} --until {at}", cursor(line))).succeeds());
        assert_eq!(transactions(&printed), rest);

        let mut consumer =
            Feed::new([&address], Options { after: cursor(line), ..Options::default() }).unwrap();
        let (mut given, mut resolved) = (Vec::new(), 0);
        while resolved < at {
            let batch = consumer.next().await.unwrap();
            resolved = batch.resolved_unix_ns;
            given.extend(batch.transactions.into_iter().map(|transaction| transaction.cursor));
        }
        assert_eq!(given, Vec::from_iter(rest.into_iter().map(cursor)));
    }
}

/// From version 10 on, an export has more than rows.
fn old_rows(export: &str) -> String {
    Vec::from_iter(export.lines().filter(|line| line.starts_with(r#"{"key""#))).join("\n")
}
