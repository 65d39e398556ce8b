# A small pipeline passed the memory limit

## How it showed
4,000 runs of one prepared statement of 500 kB, which are 108 kB on the wire, took a node of 256 MiB past 1.5 GB. So did one binary `varbit` parameter of 40 MB.

## Cause
A batch was weighed by its messages, but each entry is encoded with its statement's text. Bits were expanded with no checkpoint, and each parameter had a budget of its own.

## Fix
A batch also ends at 16 MiB of prepared text and decoded values. All the parameters of a Bind are decoded under one budget, which a bit string asks first.

## Test
`a_pipeline_and_its_parameters_are_weighed_by_what_they_become`, in `budget`. It fails without the fix.

## Cost
A pipeline of more than 16 MiB of text runs in several steps, as one of more than 4 MiB of messages does.
