# Escrow under real checks

## The problem

`CHECK (kind <> 'wallet' OR balance - held >= 0)` turned escrow off for the whole table, even for the agency's account, which it does not constrain. About 80% of the wallet service's taps then ran twice.
So did an update of `held` and `balance` together.

## Options

| | For | Against |
|---|---|---|
| Pin every other counter, as before | Simple | A hold and a debit exclude each other, and one update cannot change both |
| Claims on linear forms in the lock table | Admits the most | A new format for prepared records and shares, and an envelope for each form |
| **Divide the sum's room among its counters** | The lock table, records, shares and last agents are unchanged | It refuses sooner: with two busy counters, each can use half of the room |

A refusal only means an exclusive lock and the exact value, so it never changes an answer. Only the last option was built.

## The rules

A check is rewritten over the row before the update, as a guard already is. The claims then keep its truth value as it is now ([`premises.rs`](../crates/sql/src/execute/write/escrow/premises.rs)).

- `OR` needs only its first true part. For the agency that is `kind <> 'wallet'`, which claims nothing.
- A comparison of sums gives each counter a part of the distance to where its answer would turn ([`claims.rs`](../crates/locks/src/claims.rs)). A counter that this node has never added to gets none.
- No step of a sum may overflow anywhere within the bounds. Those bounds are constants where they can be, since a share or a last agent needs the same claims from two readings of the row.

Where two counters of a hot row are both busy under one sum, the bounds do depend on the reading. A share or a last agent may then refuse, and the transaction runs again. That was not measured.

A foreign key's check has [a lock of its own](key-locks.md).

## Attack

About 1,000 interleavings of four blocks under random checks and guards were replayed on PostgreSQL in commit order, some from a mixed cluster. None broke a check.
Reading found [an overflow](bugs/two-additions-overflow-a-check.md).
