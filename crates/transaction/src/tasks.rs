//! Runs the node's transactions, which are futures, in the order in which they become ready.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use crate::Task;

type Ready = Arc<Mutex<VecDeque<usize>>>;

#[derive(Default)]
pub(crate) struct Tasks {
    slots: Vec<(Option<Task<()>>, Waker)>,
    free: Vec<usize>,
    ready: Ready,
}

struct Bell(usize, Ready);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.1.lock().expect("nothing panics under this lock").push_back(self.0);
    }
}

impl Tasks {
    pub fn spawn(&mut self, task: Task<()>) {
        let index = self.free.pop().unwrap_or_else(|| {
            let bell = Bell(self.slots.len(), self.ready.clone());
            self.slots.push((None, Waker::from(Arc::new(bell))));
            self.slots.len() - 1
        });
        self.slots[index].0 = Some(task);
        self.slots[index].1.wake_by_ref();
    }

    /// Polls one task, and returns false if none was ready.
    pub fn run_one(&mut self) -> bool {
        let next = self.ready.lock().expect("nothing panics under this lock").pop_front();
        let Some(index) = next else { return false };
        if let (slot @ Some(_), waker) = &mut self.slots[index] {
            let mut cx = Context::from_waker(waker);
            if slot.take_if(|task| task.as_mut().poll(&mut cx).is_ready()).is_some() {
                self.free.push(index);
            }
        }
        true
    }
}
