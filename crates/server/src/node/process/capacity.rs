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
}

impl Capacity {
    pub fn next(self, rows: u64, resident: u64, limit: u64) -> Capacity {
        let returned = self.proven.1.saturating_sub(resident);
        let known = (self.proven.0.saturating_sub(returned), self.proven.1 - returned);
        let proven = if rows >= known.0 { (rows, resident) } else { known };
        // If the holes are not reused after all, resident memory grows and this falls.
        let estimate = proven.0.saturating_add(limit).saturating_sub(resident);
        let rows_at_limit = (resident > limit).then(|| self.rows_at_limit.unwrap_or(rows));
        // Whatever else takes the memory, deleting a tenth of the rows always lets writes resume.
        let bytes = rows_at_limit.map_or(estimate, |most| estimate.clamp(most / 10 * 9, most));
        Capacity { bytes, proven, rows_at_limit }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the rows and the resident memory at each check, under a limit of 1,000.
    fn after(checks: &[(u64, u64)]) -> u64 {
        let next = |it: Capacity, &(rows, resident): &(u64, u64)| it.next(rows, resident, 1000);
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
}
