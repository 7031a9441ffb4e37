//! `tessera backup verify` and `prune`, which need only the archive.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde_json::{Value, json};
use tessera_archive::{Checkpoint, NoteKind, Pruned, Verified};
use tessera_node::{LoadError, archived_age};

use super::newest::held_back;
use super::{Source, time};
use crate::common::Common;
use crate::exit;
use crate::output::{count, roughly};

pub async fn verify(source: Source, start: Checkpoint, common: &Common) -> Result<()> {
    let work = source.read(move |archive, counts| {
        let Verified { windows, problems } =
            archive.verify_from(start, |reached| counts.resume_with(format_args!("--resume {reached}")))?;
        let mut problems: Vec<_> = problems.iter().map(ToString::to_string).collect();
        if !problems.is_empty() && !archive.doubted()?.gaps().is_empty() {
            problems.push("a gap has writes that may be false; see `tessera backup doubted`".into());
        }
        if problems.is_empty() {
            problems.extend(held_back(archive)?);
        }
        if let Some(newest) = windows.restorable.last().filter(|_| problems.is_empty()) {
            match archived_age(archive, *newest.end()) {
                Err(error) if error.is_of_access() => return Err(error.into()),
                age => problems.extend(age.err().map(|problem| problem.to_string())),
            }
        }
        if !windows.restorable.is_empty()
            && archive.notes(NoteKind::Settings)?.is_empty()
            && !archive.is_import()?
        {
            problems.push(LoadError::RevokedUnknown.to_string());
        }
        Ok((windows, problems))
    });
    let (windows, problems) = work.await?;
    let windows: Vec<_> = windows.restorable.into_iter().map(|window| window.into_inner()).collect();
    let in_json = windows.iter().map(|(from, to)| json!({"from": from.to_string(), "to": to.to_string()}));
    let in_words = windows.iter().map(|&(from, to)| {
        if from == to {
            return format!("The cut at {} can be restored.", time::with_age(to));
        }
        let age = roughly(time::age(to));
        format!("Any time from {} to {} ({age} ago) can be restored.", time::show(from), time::show(to))
    });
    let lines: Vec<_> =
        in_words.chain(problems.iter().map(|problem| format!("Problem: {problem}"))).collect();
    common.print(
        json!({"ok": problems.is_empty(), "windows": Value::from_iter(in_json), "problems": problems}),
        lines.join("\n"),
    );
    ensure!(
        problems.is_empty(),
        "the archive has {}, first of all: {}",
        count(problems.len(), "problem"),
        problems[0]
    );
    Ok(())
}

pub async fn prune(source: Source, keep: Duration, common: &Common) -> Result<()> {
    let work = source.read(move |archive, _| {
        let pruned = archive.prune_keeping(keep, time::now());
        if archive.has_deleted() {
            exit::note_change();
        }
        Ok(pruned?)
    });
    let Pruned { objects, bytes } = work.await?;
    common.print(
        json!({"deleted_objects": objects, "deleted_bytes": bytes}),
        format_args!("Deleted {}, with {}.", count(objects as usize, "object"), ByteSize(bytes)),
    );
    Ok(())
}
