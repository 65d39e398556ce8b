# Two equal sets in a select list were one call, and a volatile key was two

## How it showed

If `f` returns a set and inserts a row, `SELECT f(), f()` inserted one row, and in PostgreSQL two. A comparison with PostgreSQL found more, with a volatile `g`:

- One call for two: `SELECT g(), g() … ORDER BY 1, 2` or `GROUP BY 1, 2`, `SELECT (SELECT g()), (SELECT g()) ORDER BY 1`, and `sum(g()) OVER ()` written twice.
- Two calls for one: `array_agg(g() ORDER BY g())`, and so a percentile of `g()`, which was taken from unsorted values.
  Two functions over one window with `ORDER BY random()` each saw an order of their own.

## Cause

The binder finds a key's target, and the work that can be shared, by the equality of expressions. PostgreSQL does so in some places and not in others.

## Fix

`tell_twins_apart` marks the later of two equal volatile targets before any key is bound, where PostgreSQL calls both. For sets that is only if every set
in the list is bare: `SELECT f(), f() + 1` and `(f()).*` make one call there too. Window calls with volatile arguments are not shared, but a window's volatile keys are.
An aggregate's sort key that repeats a volatile argument is that argument.

At first every user's function counted as volatile, so queries that repeat a `STABLE` or `IMMUTABLE` one met the refusals below. Such calls are left as one, unless they draw or write.

A volatile sort key is not worked out again within a target (`SELECT g(), g() + 1 … ORDER BY 1`), nor a grouping key within an aggregate.
Equal calls with literals, such as `nextval('s')`, differed once those had been made parameters. A statement that sorts and repeats such a call now keeps its literals.

The marks at first made `ORDER BY` the twins' name ambiguous (42702), and twin sets were refused beside most keys and any cast of a call. Names are now compared without marks,
and the marks are taken off again where a key makes PostgreSQL share the sets.

## Test

`sql/equal_volatile_calls.slt` and `sql/volatile_keys.slt`.

## Cost

Two equal bare sets that are volatile are refused with 0A000 if the query groups by an expression over a set.
A statement that keeps its literals shares no plan with its like. A condition on a subquery whose window has a key that writes is now refused, like others beside a writer.

## Still open

Equal arms of an `OR`, and the order of calls, [were mended later](sql-equal-terms-and-the-order-of-calls.md). What is left is listed there.
