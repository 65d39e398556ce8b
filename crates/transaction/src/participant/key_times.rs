//! When each of a partition's keys was last written.
//!
//! Keys share buckets by their hashes. A bucket tells its latest key from all the
//! others, so an answer may be later than the truth. That costs a wait or a second run, and is never wrong.

use shardline_replication::Lsn;

use crate::ids::Key;

/// Both are powers of two.
const BUCKETS: usize = 512;
const FINE_BUCKETS: usize = 4096;

/// Empty until it is first needed, so that an idle partition costs nothing.
#[derive(Default)]
pub(crate) struct KeyTimes(Vec<Bucket>);

#[derive(Clone, Copy, Default)]
struct Bucket {
    latest: Lsn,
    digest: u32,
    /// No key with another digest has been written in this many records up to the latest.
    alone_for: u32,
}

impl KeyTimes {
    #[inline]
    fn place_of(&self, digest: u32) -> usize {
        digest as usize & self.0.len().wrapping_sub(1)
    }

    /// For a partition that long blocks use, which must tell a key's age from further back.
    pub fn refine(&mut self) {
        if self.0.len() == BUCKETS {
            self.0 = self.0.repeat(FINE_BUCKETS / BUCKETS);
        }
    }

    /// Records must come in order.
    #[inline]
    pub fn write(&mut self, key: &Key, record: Lsn) {
        if self.0.is_empty() {
            self.0 = vec![Bucket::default(); BUCKETS];
        }
        let digest = key.digest();
        let place = self.place_of(digest);
        let bucket = &mut self.0[place];
        let so_far = if bucket.digest == digest { bucket.alone_for } else { 0 };
        let alone_for = (record.0 - bucket.latest.0 + u64::from(so_far)).try_into();
        *bucket = Bucket { latest: record, digest, alone_for: alone_for.unwrap_or(u32::MAX) };
    }

    /// The last record that may have written a key. A read of a quiet row then need not wait for
    /// other rows' syncs.
    #[inline]
    pub fn written_at(&self, key: &Key) -> Lsn {
        let digest = key.digest();
        let bucket = self.0.get(self.place_of(digest)).copied().unwrap_or_default();
        Lsn(bucket.latest.0 - if bucket.digest == digest { 0 } else { u64::from(bucket.alone_for) })
    }
}

#[cfg(test)]
mod tests {
    use shardline_store::Space;

    use super::*;

    #[test]
    fn finer_buckets_keep_every_answer() {
        let key = |number: u64| Key::new(Space(16), &number.to_be_bytes());
        let answers = |it: &KeyTimes| Vec::from_iter((0..4000).map(|at| it.written_at(&key(at))));
        let mut times = KeyTimes::default();
        (0..2000).for_each(|number| times.write(&key(number), Lsn(number)));
        let before = answers(&times);
        times.refine();
        assert_eq!(answers(&times), before);
        (4000..4500).for_each(|number| times.write(&key(number), Lsn(number)));
        assert!(answers(&times).iter().filter(|it| it.0 >= 4000).count() < 80);
    }

    #[test]
    fn no_answer_is_early_and_few_quiet_keys_seem_new() {
        let key = |number: usize| Key::new(Space(16), &number.to_be_bytes());
        let (mut dice, mut times) = (fastrand::Rng::with_seed(0), KeyTimes::default());
        let (mut truth, mut record) = (vec![Lsn::default(); 5000], 0);
        for write in 0..20_000 {
            record += if write == 10_000 { 1 << 33 } else { dice.u64(..=2) };
            let number = dice.usize(..if write % 2 == 0 { 10 } else { truth.len() });
            times.write(&key(number), Lsn(record));
            truth[number] = Lsn(record);
            let asked = dice.usize(..truth.len());
            assert!(times.written_at(&key(asked)) >= truth[asked]);
        }
        // About 60 keys are this new, and their buckets have a ninth of the others.
        let recent = Lsn(record - 100);
        let is_mistaken = |it: &usize| truth[*it] < recent && times.written_at(&key(*it)) >= recent;
        assert!((0..truth.len()).filter(is_mistaken).count() < truth.len() / 40);
    }
}
