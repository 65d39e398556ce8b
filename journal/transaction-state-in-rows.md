# Two-phase commit keeps its state in rows

**The problem.** Prepared branches, decisions and the replies to committed requests must survive a
failover, a checkpoint, a rollback of an unsaved tail, and a move.

**Options** (weighed on paper). Give each its own kind of log record, with its own code for applying,
undoing, checkpointing and copying: twelve pieces, in the layer that is hardest to get right. Or keep
them as rows in reserved spaces, so that a record is only ever a batch of puts and deletes.

**We chose rows.** The replication crate does not know that transactions exist, and a backup runs no
engine code at all. A new primary reads two small trees to get its locks and duties back. Migration
needed no code for in-doubt transactions. The price is that a participant logs its writes twice, once
in the prepare and once in the commit. The second record is not waited for, and rides with the next.

**Escrow** fits too: the prepare holds the deltas, and the commit holds the row that results.

## Slots instead of a low-water mark

The first design kept each reply until the gateway's low-water mark passed it. That is an insert and a
delete for each transaction, and one stuck request holds everything back. Instead a gateway sends a
request in a numbered slot and reuses the slot only when it is done, so a commit just overwrites the
slot's row. Memory is bounded by concurrency, with nothing to collect but the slots of dead gateways.

Working it through showed a hole that the low-water mark has too. An *error* leaves no record. If
the gateway has sent a request twice and tells the client "insufficient funds" from one try, the other
may still arrive, find that the wallet has been topped up, and commit: a refused payment is saved.
`home.rs` states the three rules that close it.

## The catalog is saved once

The plan was for both copies of every partition to sync a new catalog before voting. That needs
node-level storage beside the partitions' logs, with its own collection. Storing it in each partition
would need none, but would hold a reference table 32 times a node. We save it only in the system
partition, and keep its *name* in each. A version never changes, so any node that has it can serve it.
The price: if every node restarts, nothing runs until the system partition is back.
