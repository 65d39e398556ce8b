//! The clients that wait to log in.

use std::collections::VecDeque;

/// Room for all the clients of a node that has died.
pub const LOBBY_SIZE: usize = 16_384;

/// Their addresses take turns. In the kernel's queue, a flood from one would be ahead of all the others.
pub struct Lobby<Address, Client> {
    /// The address whose turn is next comes first. No queue is empty.
    queues: VecDeque<(Address, VecDeque<Client>)>,
    count: usize,
}

impl<Address: Copy + Eq, Client> Lobby<Address, Client> {
    pub fn new() -> Self {
        Lobby { queues: VecDeque::new(), count: 0 }
    }

    pub fn waiting(&self) -> usize {
        self.count
    }

    /// If it is full, it turns away the newest client of the address that has the most.
    pub fn push(&mut self, client: Client, from: Address) -> Option<Client> {
        match self.queues.iter_mut().find(|(address, _)| *address == from) {
            Some((_, queue)) => queue.push_back(client),
            None => self.queues.push_back((from, VecDeque::from([client]))),
        }
        if self.count < LOBBY_SIZE {
            self.count += 1;
            return None;
        }
        let (_, longest) = self.queues.iter_mut().max_by_key(|it| it.1.len())?;
        let turned_away = longest.pop_back();
        self.queues.retain(|(_, queue)| !queue.is_empty());
        turned_away
    }

    pub fn pop(&mut self) -> Option<(Client, Address)> {
        let (from, mut queue) = self.queues.pop_front()?;
        let client = queue.pop_front()?;
        self.queues.extend((!queue.is_empty()).then_some((from, queue)));
        self.count -= 1;
        Some((client, from))
    }
}
