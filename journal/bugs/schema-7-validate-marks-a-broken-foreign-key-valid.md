# `VALIDATE` marked a broken foreign key valid

## How it showed
Beside a change of the parent's type, or `DETACH PARTITION`, both succeeded, and the key was valid with 20,000 orphans.

## Cause
The validation noticed only that the child had been rewritten. Those changes of the parent skipped a key that was not valid yet.

## Fix
A validation fails with 55006 if the parent has been rewritten too. `DETACH` refuses to take away a row that a key which is not valid refers to.

## Test
`a_foreign_key_is_not_marked_valid_if_its_parent_has_changed_meanwhile`, in `engine`, and `enforcement.slt`. Both failed without the fix.

## Cost
`DETACH` joins the child with the partition. The parent's rewrite is noticed from cluster version 3 on.
