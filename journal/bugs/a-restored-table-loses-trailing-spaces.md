# A restored table lost trailing spaces

Found by a reviewer of the design, review-5.

## How it showed
`'a  '` in a `bpchar` without a length came back as `'a'`.

## Cause
Each column was cast to `text`, which trims.

## Fix
Each is written by its type's output function.

## Test
`every_value_comes_back_whatever_has_become_of_its_type_and_schema` in `server/tests/archive/rescues.rs`.
