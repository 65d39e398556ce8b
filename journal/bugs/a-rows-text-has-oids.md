# A `regclass` within a row came back as another object

## How it showed

A composite column with a `regclass` field, which 0.2 could make, was restored with its old OIDs. Any row printed such a field as a number.
The rows of a table that 0.2 had partitioned by a `regclass` could not be restored.

## Cause

Only whole columns were written as names. A row's text is made without the schema.

## Fix

A row gets names before it is sent, copied, published or made text or JSON (`show_names`), and they are looked up when its text is read (`find_names`).
A list partition's bound is saved as names too. Ranges [came later](a-range-of-oids-is-not-restored.md).

## Test

Two cases of `awkward_schemas_come_back_with_the_same_answers`, in `backup`, and `sql/shown_values.slt`.

## Cost

In the binary format such a field is `text`, as a whole column is. 0.2 cannot load these rows, and what its nodes have saved keeps its OIDs.
