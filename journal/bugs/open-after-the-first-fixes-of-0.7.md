# Open: what the tests of the first fixes of 0.7 found

Found by testers of contended rows (contention), of restores and the schema (restores), of failures (failures), of tenants (tenants) and of limits (limits), at 94fbe536, 11d23d3b and bc2913bd.
The causes were read, and no fix has been tried unless an entry says so. Their other finds are fixed, and have pages of their own. Promises go by their numbers in [the list](../promise-list.md).

## contention-5: transfers in opposite directions deadlock at their turns
- **Class:** deadlock. **A regression** from a82298e2: 0.6 commits them all. PostgreSQL would deadlock on the rows too, so no promise is broken, but hot-rows.md and the journal name only another case, and users of 0.6 had no reason to order their additions.
- **It takes** plain use: blocks that post to one account (an addition and an entry with a serial id), and then to another, in either direction.
- **Seen:** the two-block case gives `40P01` in 3 of 3 runs. 12 clients on 6 accounts: 183 deadlocks in 1,154 blocks, and 971 commits against 0.6's 4,280 with none. Blocks that draw only after both additions are free of it among themselves, but got 36 in 543 beside one-shot transfers that draw in between (28f5eec5 may mend that part).
- **Cause:** each holds the first account's turn from an earlier draw, so 28f5eec5 cannot give it back (read, not run). The remedy for a deadlock at a turn then makes the rows' additions exclusive, which lets blocks that add in opposite orders deadlock on the rows themselves.
- **Fix:** the order of ids makes the first part unavoidable. Say it in hot-rows.md and the upgrade notes: add to accounts in one order, or draw after the last addition. Consider not making additions exclusive when the cycle is of turns only.
- **Since then:** the manual and the upgrade notes say so, and a one-shot victim no longer makes additions exclusive. The rest stays: see [the design](../turns-to-draw.md#what-is-left).
- [Its case](../../tests/known-issues/cases/core/opposite-transfers-deadlock-at-their-turns.py).

## failures-9. One reverted machine with two disks stops the whole cluster (a regression, 19e3b89a; a cost that only the journal admits)
- **Class:** outage until an operator acts. Nothing is lost. **Promise:** "Starting them is enough", if a machine counts as one disk, as in 0.6. By its letter these are two disks.
- **0.6:** serves the new rows (1 of 1).
- **It takes:** four nodes on three machines. The machine with two has a file system for each, and is put back to a snapshot during an outage. The cluster has restarted since the snapshot.
- **Seen:** nothing serves after 20 s, 2 of 2. A *good* node logs "this node's peers know nothing of its epochs", for which refusals.md says "Empty whichever are wrong". `status` says only "recovering, among nodes that all run". Emptying the two old disks cures it.
- **Cause:** `upholds` counts denials by machine and disk, but support by machine. A snapshot of a VM has all its volumes.
- **Fix:** it [looks the same as listed-6](../twins.md) from the disks, so this is a choice. Put it in promises.md and the changelog, and have `status` name the two sides.
- [Its case](../../tests/known-issues/cases/machines/one-reverted-machine-with-two-disks-stops-the-cluster.py).

## Readers of large rows lose their connections
A lead of a tester of stress, on 0.6.
- **It takes:** 60 clients of one node of 512 MiB, which read rows of 8 MB. 46 got `08007`, "could not send the result", and were closed.
- **Cause:** `write_guarded` in `postgres/src/answers.rs` is refused the memory for the row's text. It cannot give `53200`, since the transaction may have committed.
- **Fix:** the reply must say that its transaction wrote nothing. The connection's own `only_reads` goes by a catalog that may be stale, so it could call a commit refused.
- [Its case](../../tests/known-issues/cases/overload/readers-of-large-rows-lose-their-connections.py).

## Payments that notify commit one at a time (a regression)
Found by a tester of the core, core-1.
- **It takes:** one-shot payments that add to a busy account, take a serial id, and also notify or take an advisory lock. They made a tenth of 0.6's rate.
- **Cause (read):** they run on the client's node, so they have no last agent, and hold the account's [turn](../turns-to-draw.md) across the network as blocks do. 0.6 kept no order of ids.
- **Fix:** a notification would have to travel with a one-shot transaction's reply. Not tried.
- [Its case](../../tests/known-issues/cases/core/payments-that-notify-commit-one-at-a-time.py).

## Three finds of the third tests
Found by testers of the fixes, at ab03b992. The causes were read, and no fix has been tried.
- **last-3: a carried block holds a hidden row.** `Rare::is_dispensable` drops `asked_rows`, the only mark that a branch has screens. `take_up_carried` could set it, from cluster version 7.
- **last-4: equal slow disks.** `are_most_disks_far_quicker` compares a node's own sync time with its peers' momentary wait, which is zero on an idle disk. It came with 37816613.
- **restores-2: a sequence comes back used up.** The archive's last number and the skip are added, whatever range is left. It came with 4c9bc9ed, and stays since the alternative repeats numbers.
