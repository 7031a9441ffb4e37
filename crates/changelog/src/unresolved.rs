//! The writes that a replica of a lost range has applied, and for which no mark will ever come.

use std::io;
use std::ops::Range;

use tessera_model::{Epoch, Timestamp};
use tessera_protocol::backup::{Region, Regions};
use tessera_protocol::loss::{LogPage, LogQuestion};

use crate::parked::Fetched;
use crate::{Changelog, Files, Parked, segments};

/// A page ends once it has so many bytes, or has read so many.
const PAGE_BYTES: usize = 4 << 20;
const READ_BYTES: u64 = 64 << 20;

impl<F: Files> Changelog<F> {
    /// It vouches only for keys whose log has had no break since their region's start. The values that follow a copy would
    /// hide the transactions that came with it. `fetch` is as for [`slices`](Self::slices).
    pub fn unresolved<E>(
        &self,
        archive: Epoch,
        question: &LogQuestion,
        mut fetch: impl FnMut(Parked, Range<u64>) -> Result<Vec<u8>, E>,
    ) -> Result<io::Result<LogPage>, E> {
        let survey = self.change(|segments| {
            self.write_to(segments)?;
            Ok(segments.is_for(archive).then(|| (segments.logged(), segments.unshipped(), segments.bodies())))
        });
        let (logged, unshipped, bodies) = match survey {
            Ok(Some(survey)) => survey,
            other => return Ok(other.map(|_| LogPage::default())),
        };
        let onwards = |it: &Region| Region { span: it.span.clone(), times: it.times.start..Timestamp::MAX };
        let asked = Regions::from_iter(question.regions.iter().map(onwards));
        let lacked = asked.without(&logged);
        let broken = lacked.iter().map(|it| Region { times: Timestamp(0)..Timestamp::MAX, ..it }).collect();
        let wanted = Vec::from_iter(Regions::from_iter(question.regions.clone()).without(&broken).iter());
        let mut page = LogPage {
            unshipped: asked.without(&asked.without(&unshipped)).iter().collect(),
            unbroken: wanted.iter().map(|region| region.span.clone()).collect(),
            ..LogPage::default()
        };
        let (mut fetched, mut read_bytes, mut bytes) = (Fetched::default(), 0, 0);
        for (segment, parked, body) in bodies.into_iter().rev() {
            let place = (segment, body.place.start);
            let meets = |it: &&Region| it.times.start < body.times.end && body.times.start < it.times.end;
            if question.before.is_some_and(|before| place >= before) || !wanted.iter().any(|it| meets(&it)) {
                continue;
            }
            let all = match parked {
                Some(name) => body.decode(fetched.read(name, &body.place, &mut fetch)?),
                None => segments::read(&self.files, segment, &body),
            };
            let all = match all {
                Ok(all) => all,
                Err(error) => return Ok(Err(error)),
            };
            let ours =
                all.iter().flat_map(|it| wanted.iter().filter(meets).map(|region| it.within(&region.span)));
            page.writes.extend(ours.filter(|it| !it.is_empty()).inspect(|it| bytes += it.weight()));
            read_bytes += body.place.end - body.place.start;
            if bytes > PAGE_BYTES || read_bytes > READ_BYTES {
                page.next = Some(place);
                break;
            }
        }
        Ok(Ok(page))
    }
}
