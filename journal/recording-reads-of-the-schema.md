# Recording reads of the schema where they happen

## The problem

Testers of 0.6 found twelve ways in which a change of the schema or of rights had no place in the serial order, all with no fault.
What a transaction relied on was listed by hand after the fact. A block compared its own choice of fields, left out tables, and knew
nothing of what a change of the schema had looked at. Each new feature was missing from some list.

## Options

| Option | Verdict |
|---|---|
| Mend each list | The thirteenth hole would follow |
| Every change of the schema relies on `Definer::Anything` | Sound, but migrations side by side would fail each other |
| Run each such statement again under the new schema, and compare | It reads rows and draws OIDs, so it cannot be repeated |
| Wrap every map of `Schema`, and record each `get` and `values` | Most lookups by name go through `values`, so each would read everything |
| Record in the accessors for names, lists and rights | Chosen |

An object is reached by its name, by a dependency of another, or in a list. `Schema::redefined_by` already followed dependencies. So the
accessors for names, two lists (a namespace's contents, and default privileges) and rights now write to a `Trace`.

- A change of the schema runs under a trace, and relies on all of it. That replaced a search of its text for names.
- A plan is bound under one, and needs whatever the binder has not listed itself. Over the `.slt` files that added the types in defaults,
  inlined triggers, extensions, and overloads that had lost to a built-in.
- A block keeps the definers of all its steps, and fails if `redefined_by` has one. It still compares grants, policies and names by their
  meaning, since their definers are too coarse for an abort that a client sees.
- A row that a statement sets is locked, and not relied on, even if it is left as it is. Otherwise a role could fail an administrator's
  blocks for ever, just by changing its own password.

## Wrong guesses

**That a block could rely on `Definer::Object`, as a one-shot does.** That is announced for much that cannot matter to a block, and a
one-shot is only run again. A block that had written one partition would have failed when another was truncated, and one that had drawn a
number at any `setval`. So there is a narrower `Definer::Definition`:

- A table's change reaches its dependents only if its columns, owner or row security change. Any other waits for those who have its rows.
- The end of an index's background build does not count. It waits for nobody.
- A trigger's function is not part of its table. It is relied on when it fires. An existing test of deferred triggers showed this.

**That the schema with the block's own changes is the one to compare.** A block that has dropped a table no longer has its name or its
dependencies there. So the committed schemas are compared as well.

**That a block's names were few.** Once changes of the schema added theirs, a block of 500 `COMMENT ON INDEX` in 500 schemas took 8.3 s
in a debug build, against 2.9 s. Each step searched all indexes and namespaces for each name. It now makes one pass.

## Cost

A one-shot payment is as before, unless a trigger is inlined. A block carries one more definer for each table: `ledger-block` sends 824
bytes, under a ceiling of 940. A shard compares two schemas once, for all its open blocks.

The new definers are announced only by nodes of 0.7. While a cluster has both releases, a change through an old node is noticed at a
block's next statement, but by its commit or by a one-shot only as far as 0.6 would have.

## Races

`schema_races` ran 6,600 races, of which the last 5,000 were on the final code. Each had a serial order. Of those 5,000, PostgreSQL
confirmed 4,974, and in 3,952 of these several transactions had committed. The other 26 differ from PostgreSQL even with no race, mostly by an error's
code or by `0A000`, so Shardline itself confirmed their order. Every tenth catalog was backed up and restored.

The code of 0.6 failed 3 of 360 races, and none of the 60 that CI runs. So the known forms are in `serial_order.rs`, and a change of
this code deserves a long run.

## Left as it was

`ALTER SEQUENCE` neither waits for a block that has drawn from the sequence nor fails it. Two schemas do not show whether it or a `setval`
has come between them.

An error that something is missing is still matched to the catalog by the words of its message (`bearers_in`), and a one-shot then
relies on `Anything`. That errs only towards a needless abort.
