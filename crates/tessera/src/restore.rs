//! `--restore`, for `tessera init` and `tessera dev`: a new cluster begins with a cut of an archive.
//!
//! The command cuts the keys into `ranges`, stores a plan for each in the archive, and has the founders `load` theirs.
//! Only then is the cluster founded. The command keeps nothing, so running it again resumes.

pub mod expiry;
mod load;
mod ranges;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use anyhow::Result;
use tessera_archive::{Archive, Error, Location, Planned, despite_deletions};
use tessera_map::{AutoLimits, Map, Restored, Revoked, Settings};
use tessera_model::{Age, Key, Span, Timestamp};
use tessera_node::{ArchivedSettings, LoadError};

use self::expiry::{Expiry, FORCE, refusal_of_writes};
use crate::backup::{Access, Counts, newest, time};
use crate::certificate;
use crate::cluster::Cluster;
use crate::exit::Exit;
use crate::output::note;
use crate::roll_call::Answer;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Begin with the rows, outcomes, ranges and settings of an archive: file:///FOLDER, or s3://BUCKET/PREFIX
    ///
    /// Stop the archive's own cluster first, unless this is a drill. Each node must accept the URL (`serve --archives`).
    /// If the restore is interrupted, the same command resumes it.
    #[arg(long, value_name = "URL")]
    restore: Option<String>,
    /// Restore every transaction below this time: nanoseconds since 1970, or RFC 3339 [default: the newest possible]
    ///
    /// Without it, the command refuses an archive that has later writes than it can restore.
    #[arg(long, value_name = "TIME", value_parser = time::parse, requires = "restore")]
    at: Option<Timestamp>,
    /// Take writes at once, though the archive may lack the outcomes of ids that are still ahead of the clock
    ///
    /// Such an id then runs again if its client resends it.
    // Off by default, since it can pay twice. See journal/decisions/outcomes-in-imports.md.
    #[arg(long, requires = "restore")]
    force: bool,
    #[command(flatten)]
    access: Access,
}

/// A cut of an archive that could be opened.
pub struct Restore {
    url: String,
    archive: Archive,
    at: Timestamp,
    /// That of the cut, if the archive tells it.
    age: Option<Age>,
    /// An import of lines has none. Of an import from a cluster, only the removed and revoked names count.
    archived: Option<ArchivedSettings>,
    is_import: bool,
    lacks_outcomes: bool,
    force: bool,
}

impl Args {
    pub async fn open(self) -> Result<Option<Restore>> {
        let Self { restore: Some(url), at: chosen, force, access } = self else { return Ok(None) };
        let url = url.parse::<Location>()?.to_string();
        let open = Counts::show(move |counts| {
            let archive = counts.watch(Archive::open(&url, access.options())?).clone();
            let (at, archived) =
                (chosen.map_or_else(|| newest(&archive), Ok)?, ArchivedSettings::read(&archive)?);
            let is_import = archive.is_import()?;
            if archived.is_none() || is_import {
                note("the archive has no settings, as after an import, so the cluster gets the usual ones");
            }
            let lacks_outcomes = archive.lacks_outcomes()?;
            // A time that the slices do not reach has no age either, and their gap says more.
            let age = tessera_node::archived_age(&archive, at)
                .or_else(|error| archive.cut(&Span::data(), at).and(Err(error)))?;
            Ok(Some(Restore { url, archive, at, age, archived, is_import, lacks_outcomes, force }))
        });
        open.await
    }
}

impl Restore {
    pub fn settings(&self) -> Option<&Settings> {
        self.inherited().map(|archived| &archived.settings)
    }

    pub fn kept_starts(&self) -> impl Iterator<Item = Key> {
        self.inherited().into_iter().flat_map(|archived| &archived.kept_starts).map(Key::new)
    }

    fn inherited(&self) -> Option<&ArchivedSettings> {
        self.archived.as_ref().filter(|_| !self.is_import)
    }

    /// The cluster that an earlier run has founded, if there is one. Fails if a node has any other.
    pub async fn founded_earlier(&self, answers: &[Answer]) -> Result<Option<Map>> {
        self.check_none_is_live(answers).await?;
        let Some(member) = answers.iter().find(|answer| answer.token.is_none()) else { return Ok(None) };
        let map = Cluster::open(std::slice::from_ref(&member.address)).await?.map;
        let earlier = map.restored().filter(|cut| cut.source == self.archive.cluster());
        if let Some(&Restored { at, .. }) = earlier.filter(|cut| cut.at != self.at) {
            return Err(Exit::Refused.because(format!(
                "{} has a cluster that did not begin with this cut, but with that of {}, so nothing was restored; \
                 restore onto new nodes. To resume that earlier restore, give --at {at}",
                member.profile.name,
                time::show(at)
            )));
        }
        if earlier.is_none() {
            return Err(Exit::Refused.because(format!(
                "{} has a cluster that did not begin with this cut, and which may need its data; \
                 restore onto new nodes whose --join names only each other",
                member.profile.name
            )));
        }
        if let Some(refusal) = earlier.and_then(refusal_of_writes).filter(|_| self.force) {
            return Err(Exit::Refused.because(format!(
                "{} was restored earlier without --force, which cannot be added now, so {refusal}. To write sooner, \
                 stop its nodes, empty their data folders, start them, and run this again",
                member.profile.name
            )));
        }
        note("the cluster was restored earlier, and keeps all that was written to it since");
        Ok(Some(map))
    }

    /// A spare node whose `join` names the archive's own cluster becomes a member, and is given replicas.
    async fn check_none_is_live(&self, answers: &[Answer]) -> Result<()> {
        for Answer { address, profile, .. } in answers.iter().filter(|answer| answer.token.is_none()) {
            if Cluster::open(std::slice::from_ref(address)).await?.map.cluster() == self.archive.cluster() {
                return Err(Exit::Refused.because(format!(
                    "{name} is a member of the cluster that writes this archive, which needs its data folder. If it has \
                     joined by mistake, run `tessera node drain {name}` and then `tessera node remove {name}` there. \
                     Restore onto new nodes whose --join names only each other",
                    name = profile.name
                )));
            }
        }
        Ok(())
    }

    /// Where ranges begin, on so many nodes. Empty if the archive suggests nothing.
    pub async fn boundaries(&self, nodes: usize, settings: &Settings) -> Result<BTreeSet<Key>> {
        let (at, autopilot) = (self.at, &settings.autopilot);
        let auto = self.inherited().map_or(AutoLimits::of(autopilot), ArchivedSettings::auto_limits);
        let range_bytes_max = if auto.bytes { AutoLimits::BYTES_MAX } else { autopilot.range_max.bytes };
        note(format_args!("restoring at {}", time::with_age(at)));
        self.read(move |archive| {
            Ok(ranges::boundaries(archive.sizes(at)?, archive.range_starts(at)?, nodes, range_bytes_max))
        })
        .await
    }

    /// The names that the new cluster shuts out, with their removal secrets. One of `tessera dev` has an authority of its own.
    fn removals(&self, draft: &Map) -> Result<Vec<(String, Option<u64>)>> {
        let archived = self.archived.iter().filter(|_| !draft.settings().development);
        let removal = |name: &String| match certificate::tls() {
            Some(_) if draft.member_named(name).is_some() => Err(Exit::Refused.because(format!(
                "a node called {name} was removed from the archive's cluster, which voided its certificates; \
                 give this one a new name"
            ))),
            tls => Ok((name.clone(), tls.map(|_| RandomState::new().hash_one(name)))),
        };
        archived.flat_map(|archived| &archived.removed_names).map(removal).collect()
    }

    /// The clients that it shuts out.
    fn revoked(&self, draft: &Map) -> Result<Revoked> {
        let lacks_settings = self.archived.is_none() && !self.is_import;
        if lacks_settings && certificate::tls().is_some() && !draft.settings().development {
            return Err(Exit::Refused.because(LoadError::RevokedUnknown.to_string()));
        }
        let archived = self.archived.as_ref().filter(|_| !draft.settings().development);
        let revoked = archived.map(|archived| archived.revoked.clone()).unwrap_or_default();
        match certificate::tls().map(|tls| tls.identity().name) {
            Some(name) if revoked.contains(&name) => Err(Exit::Denied.because(format!(
                "the archive's cluster has revoked {name}, and so would this one; use another admin's certificate"
            ))),
            _ => Ok(revoked),
        }
    }

    /// Has the founders load their ranges of the map that `draft` makes of them, and returns the first map.
    /// A founder that restarts meanwhile has a new token, which its answer is given.
    pub async fn fill(
        &self,
        founders: &mut [Answer],
        patience: std::time::Duration,
        draft: impl Fn(&[Answer]) -> Result<Map>,
    ) -> Result<Map> {
        let layout = draft(founders)?;
        let (removals, revoked) = (self.removals(&layout)?, self.revoked(&layout)?);
        let cut = load::load(self, &layout, founders, patience).await?;
        let map = draft(founders)?.restoring(cut, removals).revoking(revoked);
        let Some(archived) = self.inherited() else { return Ok(map) };
        if !archived.quotas.is_empty() && !map.version().has_quotas() {
            note(format_args!(
                "warning: cluster version {} has no quotas, so the archive's are left out",
                map.version()
            ));
        }
        Ok(map
            .verifying_all_writes(archived.verify_all_writes)
            .with_quotas(archived.quotas.clone())
            .with_auto_limits(archived.auto_limits()))
    }

    async fn plan(&self, spans: Vec<Span>) -> Result<(Restored, Vec<Planned>)> {
        let at = self.at;
        let plans = self.read(move |archive| despite_deletions(|| archive.plan(&spans, at)));
        let plans = plans.await?;
        let archived = plans.iter().map(|plan| plan.horizon).max().unwrap_or_default();
        Ok((self.cut(archived)?, plans))
    }

    /// As [`fill`](Self::fill), but nothing is stored or loaded, so the map is good only for looking at.
    pub async fn foresee(&self, draft: Map) -> Result<Map> {
        let (at, removals, _) = (self.at, self.removals(&draft)?, self.revoked(&draft)?);
        let archived = self.read(move |archive| despite_deletions(|| archive.horizon(at))).await?;
        Ok(draft.restoring(self.cut(archived)?, removals))
    }

    fn cut(&self, archived: Timestamp) -> Result<Restored> {
        let expiry = Expiry { at: self.at, archived, lacks_outcomes: self.lacks_outcomes };
        let horizon = expiry.horizon(time::now(), self.force)?;
        let cut = Restored { source: self.archive.cluster(), at: self.at, horizon };
        if let Some(refusal) = refusal_of_writes(&cut) {
            note(format_args!("warning: {refusal}. To write sooner, restore onto empty nodes with {FORCE}"));
        }
        Ok(cut)
    }

    async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Archive) -> Result<T, Error> + Send + 'static,
    ) -> Result<T> {
        let archive = self.archive.clone();
        Counts::show(|counts| Ok(work(counts.watch(archive))?)).await
    }
}
