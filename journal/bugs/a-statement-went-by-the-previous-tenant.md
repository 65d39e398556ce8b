# A statement that set its tenant read and wrote the previous tenant's rows

## How it showed
Found by a tester of what the release relies on, outside-3 of 0.6. `WITH c AS (SELECT set_config('app.city', '2', true)) UPDATE wallets …` zeroed city 1's wallets.
A reviewer saw that an insert judged all its rows by the last row's setting, and that an update whose `SET` changed the setting skipped its check.

## Cause
A subquery that needs no row runs first, a join may read either side first, and an insert checks its rows once it has them all. None of them asked whether the statement changes a setting.

## Fix
`plan::setting_order` finds the settings that one part of a statement may change and another reads in no certain order. Each call that may change one is wrapped in a test that it has not, which fails with `0A000`.

- Putting the subqueries off would have mended only those. In a join, PostgreSQL's own answer depends on its plan, so there is none to copy.
- Refusing as the statement is planned would have refused every function with dynamic SQL beside a policy, and those that put a setting back.
- A client's literals are parameters, so even the setting's name is often known only as the statement runs.

## Test
`access::sessions::a_statement_that_sets_its_tenant_never_goes_by_the_previous_one`.

## Cost
Some such statements gave the intended rows by the luck of their plan, and are refused too. A statement that cannot change a setting is planned as before.
[Triggers and reads by dynamic SQL](a-trigger-changed-the-tenant-under-its-statement.md) came later.

## What a tester of the fix found
- With a computed name on both sides there was no test at all (tenants-6). Such a call now compares all the settings.
- A select list's order does not help a subquery whose policy has the role's name as a constant (tenants-7). That is refused.
- A counter in a setting, and policies that cache in one, were refused (tenants-2). A read within `set_config`'s own arguments is now made for each row and not counted, nor is one after an aggregate of a write.
  A function that reads what it sets counts as a cache if it is stable or a policy calls it. The test is `a_counter_or_a_cache_in_a_setting_is_not_refused`.
