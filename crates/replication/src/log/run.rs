//! Records as they lie in memory, in the log and on the wire. A primary encodes each once, and
//! everything after that copies ranges of those bytes.

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use shardline_store::varint;

use crate::{EpochNumber, Lsn, RecordId};

/// Since cluster version 4. Consecutive records of one partition and one epoch.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct RecordRun<'a> {
    pub after: RecordId,
    pub epoch: EpochNumber,
    /// How far the commit point is behind `after`, which is shorter than an LSN.
    lag: i64,
    /// Each is a length and a batch.
    #[serde(with = "serde_bytes")]
    pub records: &'a [u8],
    /// All of it as it was received, if that is at hand. A backup logs these bytes.
    #[serde(skip)]
    encoded: &'a [u8],
}

impl<'a> RecordRun<'a> {
    pub fn new(after: RecordId, epoch: EpochNumber, commit_point: Lsn, records: &'a [u8]) -> Self {
        RecordRun {
            after,
            epoch,
            lag: after.lsn.0.wrapping_sub(commit_point.0) as i64,
            records,
            encoded: &[],
        }
    }

    /// As postcard would.
    #[inline]
    pub fn encode(&self, to: &mut Vec<u8>) {
        let RecordRun { after, epoch, lag, records, encoded } = *self;
        if !encoded.is_empty() {
            return to.extend_from_slice(encoded);
        }
        varint::append::<48>(to, |head| {
            let head = head.number(after.epoch.0).number(after.lsn.0).number(epoch.0);
            head.number((lag << 1 ^ lag >> 63) as u64).length(records.len())
        });
        to.extend_from_slice(records);
    }

    #[inline(always)]
    pub fn decode(bytes: &'a [u8]) -> Option<RecordRun<'a>> {
        let from = &mut &*bytes;
        let after =
            RecordId { epoch: EpochNumber(varint::take(from)?), lsn: Lsn(varint::take(from)?) };
        let (epoch, zigzag) = (EpochNumber(varint::take(from)?), varint::take(from)?);
        let lag = (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
        let (records, rest) = varint::split_field(from)?;
        Some(RecordRun { after, epoch, lag, records, encoded: &bytes[..bytes.len() - rest.len()] })
    }

    pub fn commit_point(&self) -> Lsn {
        Lsn(self.after.lsn.0.wrapping_sub(self.lag as u64))
    }

    pub fn iter(&self) -> impl Iterator<Item = (EpochNumber, &'a [u8])> + use<'a> {
        let (epoch, mut rest) = (self.epoch, self.records);
        std::iter::from_fn(move || {
            let batch;
            (batch, rest) = varint::split_field(rest)?;
            Some((epoch, batch))
        })
    }
}

/// Records may be secret, so a trace only counts them.
impl std::fmt::Debug for RecordRun<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (count, commit_point) = (self.iter().count(), self.commit_point());
        write!(f, "{count} records after {:?}, committed to {commit_point:?}", self.after)
    }
}

/// The form of a run before cluster version 4. It can span epochs.
#[derive(Deserialize, Serialize)]
pub(crate) struct RecordBatch<'a> {
    after: RecordId,
    commit_point: Lsn,
    #[serde(borrow)]
    records: Vec<(EpochNumber, &'a Bytes)>,
}

impl std::fmt::Debug for RecordBatch<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let RecordBatch { after, commit_point, records } = self;
        write!(f, "{} records after {after:?}, committed to {commit_point:?}", records.len())
    }
}

impl RecordBatch<'_> {
    /// Gives it out as one run for each epoch, or as an empty one, until `take` refuses.
    pub fn try_for_each_run(&self, mut take: impl FnMut(RecordRun) -> Option<()>) -> Option<()> {
        let mut after = self.after;
        if self.records.is_empty() {
            return take(RecordRun::new(after, after.epoch, self.commit_point, &[]));
        }
        self.records.chunk_by(|one, next| one.0 == next.0).try_for_each(|records| {
            let (epoch, mut bytes) = (records[0].0, Vec::new());
            records.iter().for_each(|(_, batch)| varint::push_field(&mut bytes, batch));
            take(RecordRun::new(after, epoch, self.commit_point, &bytes))?;
            after = RecordId { epoch, lsn: Lsn(after.lsn.0.checked_add(records.len() as u64)?) };
            Some(())
        })
    }
}
