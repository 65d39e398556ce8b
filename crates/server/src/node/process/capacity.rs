//! Estimates how many bytes of rows a node can hold within its memory limit.
//!
//! Rows that are deleted or move away leave holes, which the allocator reuses and seldom returns. So
//! resident memory understates the room, and the estimate goes by the most rows that it has held.

#[derive(Clone, Copy, Default)]
pub struct Capacity {
    pub bytes: u64,
    /// So many bytes of rows are known to fit in so much resident memory.
    proven: (u64, u64),
    /// While resident memory is over the limit: the size of the rows when it got there.
    rows_at_limit: Option<u64>,
    /// While memory is exhausted: the size of the rows when they last took more of it.
    rows_without_holes: Option<u64>,
    /// And the most that has been resident.
    peak: u64,
    /// The most that snapshots have kept. Their holes are of the sizes that rows need.
    pinned: u64,
    /// The rows and the resident memory at the last check.
    last: (u64, u64),
}

impl Capacity {
    pub fn with_pinned(self, bytes: u64) -> Capacity {
        Capacity { pinned: self.pinned.max(bytes), ..self }
    }

    pub fn next(self, rows: u64, resident: u64, limit: u64, is_exhausted: bool) -> Capacity {
        let returned = self.proven.1.saturating_sub(resident);
        let known = (self.proven.0.saturating_sub(returned), self.proven.1 - returned);
        let proven = if rows >= known.0 { (rows, resident) } else { known };
        // If the holes are not reused after all, resident memory grows and this falls.
        let estimate = proven.0.saturating_add(limit).saturating_sub(resident);
        let rows_at_limit = (resident > limit).then(|| self.rows_at_limit.unwrap_or(rows));
        // Whatever else takes the memory, deleting a tenth of the rows always lets writes resume.
        let pinned = self.pinned.min(proven.0.saturating_sub(rows));
        let bytes =
            rows_at_limit.map_or(estimate, |most| estimate.clamp(most / 10 * 9, most + pinned));
        // But not for long, if the new rows do not fit into the holes that the old ones left.
        // That can be so though rows go faster than they come.
        let have_grown = rows > self.last.0 && resident > self.last.1 || resident > self.peak;
        let peak = if is_exhausted { self.peak.max(resident) } else { 0 };
        let rows_without_holes =
            have_grown.then_some(rows).or(self.rows_without_holes).filter(|_| is_exhausted);
        let bytes = rows_without_holes.map_or(bytes, |most| bytes.min(most / 10 * 9));
        let last = (rows, resident);
        Capacity { bytes, proven, rows_at_limit, rows_without_holes, peak, last, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the rows and the resident memory at each check, under a limit of 1,000. Memory is exhausted from 1,040.
    fn after(checks: &[(u64, u64)]) -> u64 {
        let next = |it: Capacity, &(rows, resident): &(u64, u64)| {
            it.next(rows, resident, 1000, resident > 1040)
        };
        checks.iter().fold(Capacity::default(), next).bytes
    }

    #[test]
    fn a_full_node_has_room_as_soon_as_its_excess_has_gone() {
        assert_eq!(after(&[(805, 1005), (790, 1005)]), 800);
    }

    #[test]
    fn holes_count_as_room_once_whether_or_not_they_are_returned() {
        assert_eq!(after(&[(700, 900), (100, 900)]), 800);
        assert_eq!(after(&[(700, 900), (100, 900), (100, 300)]), 800);
    }

    #[test]
    fn holes_that_are_not_reused_stop_counting() {
        assert_eq!(after(&[(805, 1005), (760, 1005), (790, 1035)]), 770);
        assert_eq!(after(&[(700, 900), (100, 900), (100, 1001)]), 100);
    }

    #[test]
    fn the_holes_of_a_snapshot_are_room_though_the_limit_was_passed_after_it() {
        let during = Capacity::default().with_pinned(80).next(780, 960, 1000, false);
        assert_eq!(during.next(700, 1010, 1000, false).bytes, 770);
    }

    #[test]
    fn new_rows_stop_while_an_exhausted_node_grows_though_more_rows_expire() {
        assert_eq!(after(&[(800, 1005), (700, 1045), (600, 1050)]), 540);
        assert_eq!(after(&[(800, 1005), (600, 1050), (500, 1045), (400, 1050)]), 540);
    }

    #[test]
    fn rows_that_do_not_fit_the_holes_stop_once_memory_is_exhausted() {
        assert_eq!(after(&[(800, 1005), (500, 1005), (540, 1045)]), 486);
        assert_eq!(after(&[(800, 1005), (500, 1005), (540, 1045), (540, 1005)]), 795);
    }
}
