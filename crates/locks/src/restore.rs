//! Putting back the locks that an earlier primary has logged.
//!
//! They should not conflict, but a log cannot be mended, and a partition that refused it would stay down
//! for good. So each is granted whatever else is held, and later requests wait for all who claim a key.

use super::{Claim, Grant, IfBlocked, Key, LockMode, LockTable, Owner, Request, Target};

impl LockTable {
    /// Grants a lock with the claims that were admitted under it. Returns whether it conflicts with another.
    pub fn restore(
        &mut self,
        owner: Owner,
        target: &Target,
        mode: LockMode,
        claims: &[Claim],
    ) -> bool {
        let conflicts = self.request(owner, target, mode, IfBlocked::Refuse) == Grant::Refused;
        if conflicts {
            self.grant_beside_conflict(target, Request::new(owner, mode));
        }
        if let Some(queue) = self.keys.get_mut(target.start()).filter(|_| !claims.is_empty()) {
            queue.add_claims(owner.attempt, claims);
        }
        conflicts
    }

    fn grant_beside_conflict(&mut self, target: &Target, mut request: Request) {
        let Target::Key(key) = target else { return self.grant(target, None, request) };
        let own = self.mode_of(request.owner.attempt, key);
        request.mode = own.map_or(request.mode, |held| held.join(request.mode));
        self.grant(target, None, request);
        // A key's holders are searched as if they went together, but ranges are all looked at.
        let next = Key::new(key.space(), &[key.bytes(), &[0]].concat());
        let range = Target::range(key.clone(), next);
        let holders = self.keys.get(key).into_iter().flat_map(|it| it.holders.requests());
        for holder in Vec::from_iter(holders.copied()) {
            if !self.has_range_over(holder.owner.attempt, &range, holder.mode) {
                self.grant(&range, None, holder);
            }
        }
    }
}
