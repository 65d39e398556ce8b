//! A transaction's way through admission: first the queue of its row, and then the node's.

use shardline_value::Result;

use crate::admission::{RowUse, Slot};
use crate::frontend::Frontend;
use crate::{clock, refusal};

pub struct Pass<'a> {
    frontend: &'a Frontend,
    needs_node_slot: bool,
    row_slot: Option<Slot>,
    node_slot: Option<Slot>,
    /// Dropped after its slot.
    row: Option<RowUse<'a>>,
}

impl<'a> Pass<'a> {
    #[inline(always)]
    pub fn new(frontend: &'a Frontend, row: Option<u64>, needs_node_slot: bool) -> Pass<'a> {
        frontend.admission.set_network_delay(frontend.client.network_delay());
        let row = row.map(|row| frontend.row_queues.begin_use(row));
        Pass { frontend, needs_node_slot, row_slot: None, node_slot: None, row }
    }

    /// Takes the slots that are free, in order, and says whether those are all.
    #[inline(always)]
    pub fn try_enter(&mut self) -> bool {
        let now = clock::instant().into();
        if let Some(queue) = self.row.as_ref().and_then(RowUse::queue) {
            self.row_slot = queue.try_enter(now);
            if self.row_slot.is_none() {
                return false;
            }
        }
        if self.needs_node_slot {
            self.node_slot = self.frontend.admission.try_enter(now);
        }
        self.node_slot.is_some() == self.needs_node_slot
    }

    /// Waits for the others.
    pub async fn enter(&mut self) -> Result<()> {
        let Frontend { admission, metrics, .. } = self.frontend;
        let row = self.row.as_ref().and_then(RowUse::queue);
        let node = self.needs_node_slot.then_some(admission);
        for (slot, queue) in [(&mut self.row_slot, row), (&mut self.node_slot, node)] {
            let Some(queue) = queue.filter(|_| slot.is_none()) else { continue };
            *slot = queue.enter().await;
            if slot.is_none() {
                metrics.borrow_mut().shed += 1;
                return Err(refusal::overloaded());
            }
        }
        Ok(())
    }

    pub fn leave_row(&mut self) {
        self.row_slot = None;
    }
}
