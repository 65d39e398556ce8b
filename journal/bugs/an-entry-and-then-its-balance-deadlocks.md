# Inserting an entry and then updating its wallet deadlocked

## How it showed

Two blocks each inserted an entry that refers to one wallet, and then ran `SET balance = balance + 5, updated_at = now()`. One got `40P01`. In PostgreSQL they take turns.

## Cause

The foreign key's check locked all of the wallet's row but its counters, so each update waited for the other's check.

## Fix

The check [locks only the key](../key-locks.md), from cluster version 4. That page has the options.

## Test

`two_that_insert_an_entry_and_then_update_its_wallet_do_not_deadlock`, in `sql/tests/engine/key_locks.rs`, which was seen to deadlock with the old lock.

## Cost

A byte for each eight rows, in a prepare record that has an update.
