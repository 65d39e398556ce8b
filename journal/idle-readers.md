# Readers that give way

**The problem.** Reads in `BEGIN … COMMIT` take locks, and most drivers open a block by themselves. An analyst's `SELECT count(*)`, left open for 10 s, gave the payments a p99 of 9.8 s. On PostgreSQL it was 28 ms.

| Option | Why not |
|---|---|
| Every block begins on a snapshot | Each would cost a cut, and every block that reads before it writes would fail |
| Abort the reader | A report that pauses would fail whenever payments flow |
| Pin only the partition where the writer waits | The reader's later reads elsewhere could see that writer, or one that follows it |
| **Get a cut while the locks are held, and then confirm and release them** | Chosen. `snapshot/give_way.rs` has the argument |

Only the last was built.

## Details that matter

- **Two rounds.** The first asks each participant whether its locks are all those of plain reads, since only it knows of `FOR SHARE`. The second comes after the cut, and releases. One explicit lock anywhere keeps them all, since such a block means to write.
- **The retry keeps its locks.** A program that thinks for 0.3 s between its read and its write would otherwise never commit on a busy row.
- **Pauses add up**, to a second. A client that polls every 100 ms is never idle for 250. A lower sum would fail distant clients that read ten rows and then write.
- **A plain change of a table's definition still waits**, as in PostgreSQL. One that first locks the rows to rewrite or index them counts as a writer.
- **Who cannot write** is judged by the session's user and every role that it can take on, since `SET LOCAL ROLE` may be undone within the block. Nearly all roles have `TEMP`, so that right does not count until it is used.

## Checks

The race `IdleReader` catches the mutant `give-way-after-cut` within 75 seeds, and a directed test catches `give-way-confirms`. The checker's bystanders have two holders that read the payment's own rows.
The simulator used to require each step of a block to be current. A step on a snapshot may now be as old as its block, as it always could in a `READ ONLY` one.

## What is left

- [Running statements give way too](running-readers.md) by now, and one clock has replaced these.
- The writers still wait for the quarter of a second. Only a user without rights to write, or `READ ONLY`, costs them nothing.
- A block that has written anything, even a temporary table, keeps all its locks.

## Attack

On three real nodes, some 45 kinds of statement followed the trade. Every write, row lock, `setval` and DDL got 40001. So did a block whose function, view or catalog read had changed before its cut.
`nextval`, `NOTIFY` and advisory locks go through, but the block can store nothing. In 1,295 trades that raced with a read, a write, a rollback to a savepoint or a commit, no answer was wrong.
One thing broke: [a commit looked for its lease in the snapshot](bugs/a-commit-looked-for-its-lease-in-a-snapshot.md).
