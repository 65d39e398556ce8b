# Expiry went on where nothing was known of a consumer

Found by a tester of upgrades (upgrade-1) and a reader of the known bugs (listed-1 to listed-4, listed-14).
Five routes each left 100 of 100 rows in neither database, and listed-14 lost a foreign key. In each, doubt counted as permission.

| Find | Cause | Fix | Test |
|---|---|---|---|
| upgrade-1 | A slot that was last started before finalizing had no record, and passed for no subscription | A slot that has been read counts as a subscription that has copied nothing, until another kind of reader is recorded | `a_subscription_is_not_taken_to_have_copied_any_table` |
| listed-1 | Empty tables were left out of a subscription's pause | The exception is gone | `expiry_waits_for_a_subscription_that_has_no_worker_to_copy_with`, on empty tables again (listed-70) |
| listed-3 | No pause can be stored before finalizing | Until then, no table expires that is or was published, and an act that would leave a pause is refused | The same, and `what_would_pause_expiry_is_refused` |
| listed-4 | A copy ended the first pause of its table, whoever's that was | It ends one only if a single subscription reads those publications | `a_table_waits_for_a_resume_unless_its_own_subscription_is_seen_to_copy_it` |
| listed-2, listed-14 | A dump sets expiry before its rows, keys and publications | Every expiry from `pg_dump` comes back paused | `a_dump_starts_no_expiry` |
| By reading | A subscription that named other publications, and then the first again, still counted as having their tables | What it gives up is paused until it is copied again | `a_table_that_a_subscription_gives_up_and_takes_again_waits_for_its_copy` |

`no_row_is_ever_in_neither_database` also subscribes, refreshes, drops, dumps and upgrades at random, with a real PostgreSQL.

## What failed
The first try marked a reader that is no subscription by listing OID 0 in its `Offered` row. `end_pauses` took that for a dropped table and removed it within two seconds,
so such readers' tables never expired. 0.4 would do the same. The mark is now a row of its own, under a name that no slot can have.

To have `cluster finalize` write the missing pauses would leave a gap between the new version and that write, and a crash there would lose them.

## What 0.4 stored
Its `Deferred` rows, of tables that were empty at subscription and were never seen to be copied, now pause. Its other rows mean what they did.
A slot that it recorded nothing of is held until its consumer connects to a node of this release, which an upgrade's restarts bring about.

## Cost
A call of `shardline_resume_expiry` after loading a dump, after `copy_data = false`, where subscriptions share their publications, and for consumers from before finalizing.
Published tables grow until the upgrade is finalized, and until then a dump's expiry is refused with `0A000`.

## What 0.4 did not store
It wrongly recorded some tables as copied, and recorded nothing of a row filter that was narrowed and widened again. Those rows still expired after the upgrade.
Now every table that was published before finalizing waits for a resume (`expiry/upgrade.rs`). `shardline_expiry` says so, and `cluster finalize` names them.

The catalog marks each table that is first published at version 5, and the lack of that mark is the pause. So there is no write for a crash to lose, and a restored archive or a standby of 0.4 is covered too.
A resume from before finalizing holds only until then, since a node of 0.4 may run after it. To refuse it would leave a filling cluster no way out but to finalize.

It costs a resume of each such table, and a row of the catalog for each later one. The test is `a_table_that_was_published_before_finalizing_waits_for_a_resume`.

## What is left
Nothing. No node of 0.4 runs beside 0.6, which replaces this rule by [the owner's permission](../expiry-permission.md).
