# A new function's parameters count as its statement's

Found by a tester of connections, as a lead.

## How it showed
By the extended protocol, `CREATE FUNCTION … RETURN $1 + 1` wanted a value for `$1`.

## Cause
`count_parameters` counted every such token.

## Fix
It counts none in a routine's definition.

## Test
`the_parameters_of_a_new_function_are_not_its_statements`.

## Cost
None.
