# Values: our own, checked against PostgreSQL

## The problem

A payments application must get the same cents, the same errors and the same result types as it does
from PostgreSQL. The same values are also on the payment path: every statement decodes a few rows,
adds to a balance and encodes a key. And an escrow lock must add to a column inside the lock manager,
which knows no schema.

## The row format

A Kestrel wallet's five non-key columns, on one core of a busy machine (best of five runs of a
million):

| Format | Bytes | Encode | Decode all | Read the balance |
|---|---|---|---|---|
| `postcard` of the values | 27 | 63 ns | 85 ns | 63 ns |
| A tag a column, with the length in the tag | 24 | 31 ns | 80 ns | 12 ns |

We expected our own format to win on size, and it barely does. It wins because a reader can pass a
column with one table lookup, where a varint must be read to its end, and because a column's bytes can
be replaced without decoding the others: `add_to_counter` takes 43 ns, allocation included. A table of
offsets at the front was not measured. It would cost a byte or two a column, and need the schema.

Keys are a separate format, because they must sort. A `bigint` of five million takes 4 bytes and 9 ns,
and its hash 3 ns. All three integer widths are one variant of `Value`, so a join between an `int` and
a `bigint` key needs no cast and finds the same partition.

## Numerics

An `i128` and a scale, with `num-bigint` behind it. We meant to use `bigdecimal`, but every scale has
to be chosen by PostgreSQL's rules anyway, which left nothing for it to do but hold a big integer.

| Operation, through the function table | `bigint` | `numeric` in an `i128` | `numeric` of 46 digits |
|---|---|---|---|
| `+` | 7 ns | 12 ns | 137 ns |
| `/` | 7 ns | 67 ns | 797 ns |

Resolving an operator takes 0.9 µs, so it is done when planning, and a plan holds a function pointer.

## How we know it matches

Hand-written cases check what their author thought of. Instead `crates/value/tests/postgres` reads the
overloads from PostgreSQL's own catalog, tries each of ours on ordinary, extreme and malformed values
and with each argument swapped for every other type, and compares type, text and SQLSTATE. That is
about 75,000 cases in five seconds.

Its first run differed in 21 functions, one operator, two aggregates and eight casts. None was in
arithmetic or comparison. Some were our wrong guesses:

- A cast from `char(n)` drops the padding only on the way to another string type.
- `'1'::interval day` is a day, but `'1'::text::interval day` is zero.
- `to_char(0.1, '.999')` overflows, because the zero before the point counts as a digit.

Others were PostgreSQL 15 overflowing silently, as in `make_interval(2147483647, 11)`, which is minus
one month. We raise an error there, and the test lists each such difference.
