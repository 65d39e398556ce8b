# A leader of cuts that had been paused rested for as long again

## How it showed

A pause of one machine for 0.5 s cost the others' clients 1.03 s (seeds 9840003572 and 9840003920 at 8ff0e85).

## Cause

The machine was making a cut. It took the whole pause for the time that it had held up commits, and so made no other for 500 ms.

## Fix

A cut counts only for as long as its members would wait.

## Test

`a_leader_that_stood_still_in_a_cut_does_not_rest_for_as_long_again`, in `transaction/src/tests/waits.rs`, fails without the fix.

## Cost

None.
