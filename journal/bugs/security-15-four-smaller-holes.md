# Four smaller holes

## How it showed

An aggregate reached a function in a closed schema. A generated column or an index called one without `EXECUTE`. Two nodes' salts told which
roles exist. Without `--certs`, a request for any host name could stop a node.

## Cause

The first two lacked their checks. Each process had its own secret for made-up salts, which also lacked the fixed bits of real ones. Nothing
looked at `Host` or `Origin`.

## Fix

`CREATE AGGREGATE` checks the schema. An inlined function needs `EXECUTE` from its author, and from the table's owner at each insert or
update. Salts are made up from the cluster's id, in the form of real ones. A node on loopback without credentials answers only to loopback
names.

## Test

`no_definition_reaches_a_function_that_its_author_may_not_call` and `a_stranger_neither_learns_of_roles_nor_gives_orders_by_another_name`,
in `access`. Both failed without the fix.

## Cost

A proxy in front of such a node must send `Host: localhost`. Not measured.
