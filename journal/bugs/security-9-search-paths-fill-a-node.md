# Each search path took memory that was never given back

## How it showed
Small queries under 25 search paths left a node of 256 MiB at 560 MB, and payments got 53200. With 3 MB of functions, 150 paths filled every node.

## Cause
Each of 256 scopes had its own copy of the schema and its own caches, for each of eight versions, and only each cache had a bound.

## Fix
All caches of plans, functions, system tables and scopes count against one allowance, an eighth of the limit. Beyond it the heaviest gives something up. Old versions of the schema keep to another eighth, or to two versions.

## Test
`search_paths_share_one_allowance_for_their_plans_and_schemas`, in `budget`. It fails without the fix.

## Cost
A node whose working set of plans and scopes is over an eighth of its limit plans again, or copies the schema again. Not measured.
