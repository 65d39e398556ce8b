//! The clients that wait to log in.

use std::collections::VecDeque;

/// Room for all the clients of a node that has died.
pub const LOBBY_SIZE: usize = 16_384;
/// An address's newest client goes first, but its oldest has one turn in this many. So a patient client
/// does not starve, and those that have hung up are cleared away.
const OLDEST_SHARE: u64 = 8;

/// Their addresses take turns. In the kernel's queue, a flood from one would be ahead of all the others.
pub struct Lobby<Address, Client> {
    /// The address whose turn is next comes first. No queue is empty.
    queues: VecDeque<Queue<Address, Client>>,
    count: usize,
}

struct Queue<Address, Client> {
    address: Address,
    /// The oldest first.
    clients: VecDeque<Client>,
    turns: u64,
}

impl<Address: Copy + Eq, Client> Lobby<Address, Client> {
    pub fn new() -> Self {
        Lobby { queues: VecDeque::new(), count: 0 }
    }

    pub fn waiting(&self) -> usize {
        self.count
    }

    /// If it is full, it turns away the oldest client of the address that has the most.
    pub fn push(&mut self, client: Client, from: Address) -> Option<Client> {
        match self.queues.iter_mut().find(|queue| queue.address == from) {
            Some(queue) => queue.clients.push_back(client),
            None => {
                self.queues.push_back(Queue { address: from, clients: [client].into(), turns: 0 })
            }
        }
        if self.count < LOBBY_SIZE {
            self.count += 1;
            return None;
        }
        let longest = self.queues.iter_mut().max_by_key(|queue| queue.clients.len())?;
        let turned_away = longest.clients.pop_front();
        self.queues.retain(|queue| !queue.clients.is_empty());
        turned_away
    }

    /// The next client that has not hung up. Any that it passes over are dropped.
    pub fn pop(
        &mut self,
        mut has_hung_up: impl FnMut(&Client) -> bool,
    ) -> Option<(Client, Address)> {
        while let Some(mut queue) = self.queues.pop_front() {
            queue.turns += 1;
            let takes_oldest = queue.turns.is_multiple_of(OLDEST_SHARE);
            while let Some(client) =
                if takes_oldest { queue.clients.pop_front() } else { queue.clients.pop_back() }
            {
                self.count -= 1;
                if !has_hung_up(&client) {
                    let from = queue.address;
                    self.queues.extend((!queue.clients.is_empty()).then_some(queue));
                    return Some((client, from));
                }
            }
        }
        None
    }
}
