# A vote forgot which definitions its branch had used

## How it showed

By reading [direct votes](../fewer-hops.md). No release had it.

## Cause

Building the direct copy took the list of definers out of the step, so the ordinary copy had none. If a half was lost or late, the coordinator never learnt of a function or a grant that only the participant had used.
It could then commit after that was replaced, and a snapshot could show the new definition without work that was done under the old.

## Fix

The step keeps the list for its second copy. Keeping the whole vote instead would be wrong, since the step may fail meanwhile.

## Test

`either_copy_of_a_vote_says_which_definitions_its_branch_has_used`, which loses the backup's half.

## Cost

None that can be counted: the list is nearly always empty.
