# `restore --table` failed once the table's type or schema had changed

Found by a reviewer of the design, review-3.

## How it showed
`3F000`, `42704` or `22P02` after a dropped schema, a dropped enum or a renamed label. A composite type that was made again with a shorter scale would have rounded in silence.

## Cause
Names from the past were used in today's catalog.

## Fix
`rescue/columns.rs` keeps a column's type only if today's has every fact that the old one had, down through its parts, and the old values pass its checks. Otherwise the column gets the domain's base type, `text[]` or `text`, and the command says so. A `regclass` or the like is always text, since what it names may be gone. A missing schema is made.

## Test
`every_value_comes_back_whatever_has_become_of_its_type_and_schema` in `server/tests/archive/rescues.rs`.
