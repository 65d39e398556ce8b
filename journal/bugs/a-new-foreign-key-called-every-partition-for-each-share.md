# A new foreign key called every partition for each share

## How it showed

On 200 machines, with 3,200 partitions and 38 million wallets, `ALTER TABLE fare_ledger ADD FOREIGN KEY (rider_id) REFERENCES wallets` took 26 s.

**A wrong guess.** We took the ledger for empty, and suspected an anti-join that read all the wallets. But validation has no join: it looks each parent up by key.
With 3,200 partitions and 2 million wallets on three local nodes, an empty ledger took 0.18 s (0.3: 0.38 s). A join or `NOT EXISTS` of 100 rows against the wallets took
under 0.07 s (0.3: 0.15 s). Kestrel's loader gives the ledger a row for every ten riders by default, so it most likely held 3.8 million.

## Cause

A table is read in shares of 32 partitions, and each share's parents were looked up by themselves. Those are everywhere, so the coordinator made up to
100 × 3,200 calls, of a dozen keys each.

## Fix

Shares are collected up to 64 MiB, or a 64th of the node's memory, before each lookup. The same three nodes, a million children, a development build on a busy machine, in turns:

| Parent | Before | After |
|---|---|---|
| `wallets` | 8.7, 7.7, 7.9 s | 3.0, 2.9, 3.1 s |
| `accounts` | 6.9, 5.9, 6.3 s | 2.4, 2.3, 2.6 s |

To have each partition check its own rows would take a new kind of job. `NOT VALID` and then `VALIDATE CONSTRAINT` does that already.

## Test

`a_new_foreign_key_looks_up_the_parents_of_many_partitions_together`, in `sql/tests/engine/round_trips.rs`, fails with one share to a lookup.

## Cost

The coordinator holds up to that much more than one share. All rows still pass through it, so the time grows with the child's rows. An index or a
rewrite within one transaction still goes share by share. It was not measured again on 200 machines.
