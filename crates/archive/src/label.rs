//! The object `ARCHIVE`, without which nothing can be read.
//!
//! It can go while an archive is open, with a mount or by a bucket's rule of expiry. An emptied archive can also be
//! begun again with another period. So writers read it again before each object.

use std::num::NonZeroU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_model::ClusterId;
use xxhash_rust::xxh3::xxh3_64;

use crate::archive::LABEL;
use crate::bucket::Bucket;
use crate::{Archive, Error, Result, format};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Label {
    pub cluster: ClusterId,
    pub period_nanos: NonZeroU64,
}

impl Label {
    pub fn new(cluster: ClusterId, period: Duration) -> Result<Self> {
        let nanos = u64::try_from(period.as_nanos()).ok().and_then(NonZeroU64::new);
        Ok(Self {
            cluster,
            period_nanos: nanos.ok_or(Error::Invalid("an archive's period must be above zero"))?,
        })
    }

    pub async fn read(bucket: &Bucket) -> Result<Option<Self>> {
        let found = match bucket.get(LABEL).await {
            Err(Error::Missing { .. }) => return Ok(None),
            found => found?,
        };
        match found.split_last_chunk() {
            Some((bytes, sum)) if xxh3_64(bytes).to_be_bytes() == *sum => {
                format::decode(bucket, LABEL, bytes).map(Some)
            }
            _ => Err(bucket.damaged(LABEL, "it fails its checksum")),
        }
    }
}

impl Archive {
    /// Fails unless this cluster's archive is still there. If it was begun again, this and its clones take its period.
    pub fn check_label(&self) -> Result<()> {
        let label = self.wait(Label::read(&self.bucket))?.ok_or_else(|| self.bucket.no_archive())?;
        self.check_cluster(label.cluster, || self.bucket.url_of(LABEL))?;
        self.period_nanos.store(label.period_nanos.get(), Relaxed);
        Ok(())
    }

    /// Returns whether there was none.
    pub(crate) fn put_label(&self) -> Result<bool> {
        let lacks_it = self.wait(Label::read(&self.bucket))?.is_none();
        if lacks_it {
            let mut bytes = format::encode(&Label::new(self.cluster(), self.period())?);
            bytes.extend(xxh3_64(&bytes).to_be_bytes());
            self.wait(self.bucket.create(LABEL, &bytes[..], bytes.len() as u64))?;
        }
        self.check_label().map(|()| lacks_it)
    }

    /// Gives a bucket its label back, and returns whether it had lost it. A folder without one may only be unmounted.
    pub fn mend_label(&self) -> Result<bool> {
        if self.bucket.is_folder() { self.check_label().map(|()| false) } else { self.put_label() }
    }
}
