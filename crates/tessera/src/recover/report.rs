//! What a recovery would do, for the operator who must accept it.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use serde_json::{Value as Json, json};
use tessera_model::{RequestId, Value, Version};
use tessera_protocol::backup::Region;
use tessera_recovery::{Completed, Draft, Dropped, Torn};

use super::prepare::Proposal;
use crate::backup::time;
use crate::common::Common;
use crate::export::draft::Draft as NewFile;
use crate::output::{count, escape};

/// So many spans are shown. The file has all.
const SPANS_SHOWN: usize = 8;

pub fn write(file: NewFile, path: &Path, hash: u128, proposal: &Proposal, common: &Common) -> Result<()> {
    let Draft { unseen, torn, completed, dropped, unjudged, .. } = &proposal.draft;
    let summary = json!({
        "hash": format!("{hash:032x}"),
        "at": proposal.at.to_string(),
        "unseen": Vec::from_iter(unseen.iter().map(show_unseen)),
        "refuses_older_ids": proposal.draft.has_lost_outcomes(),
        "unjudged": unjudged,
        "torn": torn.len(),
        "completed": completed.len(),
        "dropped": dropped.len(),
    });
    let mut report = summary.clone();
    report["torn"] = torn.iter().map(show_torn).collect();
    report["completed"] = completed.iter().map(show_completed).collect();
    report["dropped"] = dropped.iter().map(show_dropped).collect();
    file.fill(|to| Ok(writeln!(to, "{report:#}")?))?;
    common.print(summary, in_words(path, hash, &proposal.draft));
    Ok(())
}

fn in_words(path: &Path, hash: u128, draft: &Draft) -> String {
    let mut lines = Vec::from_iter(draft.unseen.iter().take(SPANS_SHOWN).map(|(region, is_logged)| {
        let (start, end) = (escape(&region.span.start), escape(&region.span.end));
        let rest = match is_logged {
            true => "Later ones have one replica's word, and those that it missed are gone",
            false => "No replica's log goes on from there, so the later ones are gone",
        };
        let until = time::with_date(region.times.start);
        format!("The archive has the writes to the keys from \"{start}\" to \"{end}\" until {until}. {rest}.")
    }));
    let listed = [
        (draft.torn.len(), "torn: only some of their writes stand, and the books are off by those"),
        (draft.completed.len(), "completed from what a survivor held of them"),
        (draft.dropped.len(), "dropped whole, though a client may have been told that they had committed"),
    ];
    lines.extend(listed.map(|(number, what)| format!("{number:>8} {what}")));
    if draft.unjudged > 0 {
        let some = count(draft.unjudged as usize, "transaction");
        lines.push(format!(
            "{some} of those times ran before the last upgrade was finalized, and may be torn unlisted."
        ));
    }
    if draft.has_lost_outcomes() {
        lines.push(
            "Some torn transactions have lost their ids. So these keys will refuse each earlier id that has no outcome. \
             Before cluster version 11, an id from a clock that ran over 30 s ahead may escape that."
                .into(),
        );
    }
    lines.push(format!("Read {}, and then run: tessera range recover --accept {hash:032x}", path.display()));
    lines.join("\n")
}

fn show_unseen((Region { span, times }, is_logged): &(Region, bool)) -> Json {
    json!({
        "start": escape(&span.start),
        "end": escape(&span.end),
        "from": times.start.to_string(),
        "to": times.end.to_string(),
        "has_survivors_log": is_logged,
    })
}

fn show_torn(Torn { version, id, keys_written, standing }: &Torn) -> Json {
    let standing = standing.iter().map(|write| {
        json!({"key": escape(&write.key), "before": show_value(&write.before), "after": show_value(&write.after)})
    });
    let standing = Vec::from_iter(standing);
    json!({"version": show_version(version), "id": show_id(id), "keys_written": keys_written, "standing": standing})
}

fn show_completed(Completed { version, id, added, failed_guard }: &Completed) -> Json {
    let added = Vec::from_iter(
        added.iter().map(|(key, value)| json!({"key": escape(key), "after": show_value(value)})),
    );
    json!({"version": show_version(version), "id": show_id(id), "added": added, "failed_guard": failed_guard})
}

fn show_dropped(Dropped { id, operations }: &Dropped) -> Json {
    let operations =
        operations.values().map(|(key, operation)| json!({"key": escape(key), "operation": operation}));
    json!({"id": show_id(id), "operations": Vec::from_iter(operations)})
}

fn show_version(version: &Version) -> String {
    hex::encode(version.to_bytes())
}

fn show_id(id: &Option<RequestId>) -> Option<Json> {
    id.as_ref().map(|id| json!({"home_key": escape(&id.home), "uuid": uuid::Uuid::from_bytes(id.uuid.0)}))
}

fn show_value(value: &Option<Value>) -> Option<String> {
    value.as_deref().map(escape)
}
