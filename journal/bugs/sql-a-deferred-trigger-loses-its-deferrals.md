# Within a deferred trigger, deferred constraints were checked at once

## How it showed

A deferred trigger that posted the two halves of a transfer failed the deferred check of their sum after the first half. A foreign
key failed likewise, and a deferred trigger that logs saw the state in between.

## Cause

The commit was a `SET CONSTRAINTS ALL IMMEDIATE`.

## Fix

The commit handles the logged events whatever their constraints' modes, and leaves the modes alone. What their triggers defer
makes the next round.

## Test

The end of `sql/deferred.slt`.

## Cost

Triggers that queue each other for ever now run until a timeout or a cancel, as in PostgreSQL.
