# What the catalog keeps of a view, a default or a check

**Problem.** They were kept as text and bound again by name, so a change of schema could change their
meaning: `ADD COLUMN x` captured an outer query's `x`, a rename turned `extract(year FROM d)` into
`extract(day FROM d)`, a new overload took over a call, and a `timestamptz` default was read in each
writer's zone. A comparison of each view's output types after every change caught only some of it.
We knew from reproductions beside PostgreSQL.

**Options.**
- *Store the plan*, as PostgreSQL stores its query tree. Exact, but a plan holds table widths and the
  numbers of built-in functions, so the format on disk would change with the planner. And
  `pg_get_viewdef` would need a printer for plans, which have lost their joins' syntax and their aliases.
- *Rewrite the text* into a form that cannot be misread, with every name qualified. Then each corner
  of printing (`USING`, shadowed aliases, output names in `ORDER BY`) is a possible wrong answer.
- *Keep the source with its bindings*: for each name, the OID or column that it resolved to; for each
  relation, the columns that it had; for each string, its type and value. The binder replays those.

**Choice.** The third (`catalog/definition.rs`, `bind/definition.rs`). Planning looks up no name, so
meaning is fixed by construction, and the same pass yields the dependencies. Printing is separate
(`catalog/deparse.rs`): a mistake there can spoil a dump, but no answer.

Dependencies are not stored. `Schema::dependencies` lists them from the objects, and `DROP`, `CASCADE`,
`ALTER TYPE` and the order of a backup all read that one list.

**Evidence.** The generator's changes of schema under dependent objects make 59 of 60 scenarios differ
from PostgreSQL on the old code, and none of 200 now.

**What surprised us.** The generator found at once that a function in SQL converted its result by way of
text, where PostgreSQL refuses. Its first version also took `nextval() % 3` for a defined value. It is
not: a statement that is run again draws another number.

**Left as it is.** A whole-row reference in a view keeps the columns that the table had, where
PostgreSQL's follows the table. A printed view shows a renamed column through an alias, `t(old_name)`.
