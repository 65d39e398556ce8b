# An interrupted `restore --table` left its rows for good

Found by a tester of the operator's tools, rolling-6.

## How it showed
The command was ended as it copied, and repeated. The first copy stayed in a scratch schema, and took memory. 0.4 has it too.

## Cause
Only the command that made a scratch schema removed it.

## Fix
Each draft is labelled with the name that it is for. Whoever publishes that name drops the other drafts for it, which can no longer succeed.
Dropping by age, or by a lock that a reconnection loses, would be a guess. So the draft of a command that is never repeated stays, and the manual says how to drop it.

## Test
`a_repeat_removes_what_an_interrupted_one_has_left_and_no_others_draft`.

## Cost
None.
