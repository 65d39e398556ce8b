# A restored subscriber passed for its slot's last reader, and expiry went on

Found by a tester of drivers, drivers-2 of the third tests of 0.7.

## How it showed

100 of 100 rows ended in neither database, in two ways:

- The stream broke just after the subscriber had applied the rows, and it acknowledged them on its next stream.
- The stream had begun before `cluster finalize`.

## Cause

A slot's reader was known to have only the messages that were acknowledged on the stream that had sent them. And a stream that began under version 6 never stored its reader, so the next counted as the slot's first.

## Fix

The start that a consumer asks for counts as received. A running stream stores its reader within two seconds of finalizing. A slot that has been read by an unknown reader ends the permits at its next stream.

## Test

`a_consumer_must_keep_the_rows_that_it_acknowledged_on_a_later_stream`, and `a_consumer_that_has_lost_rows_from_before_finalizing_ends_the_permit` among the tests of upgrades.

## Cost

One more write for each stream. A consumer that is away during `cluster finalize` pauses its tables when it returns.
