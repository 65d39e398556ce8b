# Files that were edited by hand were misread

## How it showed

Found by a tester of what 0.6 relies on, outside-9 and its leads. S3's credentials were refused for a comment after the heading, and a renewed section below the old one was ignored. With bare CR line ends, a comment hid all of `tokens.txt`.
One Latin-1 letter in a comment spoilt a file, and a `reject` rule with curly quotes matched nobody.

## Cause

Each reader skipped what it did not understand, or knew only one form.

## Fix

The credentials' reader names a line that repeats or is not understood. The reader of rules, tokens and PEM takes any line end, and any byte in a comment. A rule's name may have no unseen character or curly quote.
`shardline certs` also syncs what it writes, so that a power cut brings no withdrawn token back.

## Test

The unit tests of `credentials.rs`, `tokens.rs` and `hba/fields.rs`.

## Cost

None.
