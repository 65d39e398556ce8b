# Expiry trusted a trigger whose author is not known

## How it showed
Under 0.2 a role made a trigger with arguments, and then lost `TRIGGER`. After the upgrade the owner set an expiry, which passed those arguments on with the owner's rights.

## Cause
0.2 recorded no author, and no record meant a superuser. [Distrusting them all](a-restore-forgets-a-triggers-author.md#what-is-left) stops ordinary tables from expiring at an upgrade.

## Fix
The operator is asked once. `cluster finalize` names each such trigger that an expiring table may fire, with the call of `shardline_restore_author` that vouches for it. Setting an expiry that could fire one gets `55000`.
That covers a partition's copy, and the tables that foreign keys and other triggers write. A trigger with `EXECUTE` may write any. Sweeps that run already go on, after a restore too.

A superuser's trigger with arguments now gets a record as well, or vouching could not be told from silence.

## Test
The last three in `server/tests/kept/flaws.rs`.

## Cost
0.3 left no record for a superuser's trigger with arguments and no `WHEN`, so those are named too. Sweeps and payments do no more work.

## What that left
The reach is worked out when the expiry is set, by that session's search path. A cascade or a trigger that is added later can lead a sweep to such a trigger. `cluster finalize` then names it, if it is run again.

## The second fix
A review of the documents listed that as listed-45. At first only once the upgrade was finalized, and now always, an unknown author counts as one without rights, and that is checked as the trigger fires. The cost is that such a table's rows stay, and are counted as failed, until a superuser vouches.
`sweeps_fire_a_trigger_of_unknown_origin_only_once_it_is_vouched_for` replaces a test that expected those sweeps to go on.
