# A trigger's unread setting refused updates, and a function read an old value

## How it showed
Found by a tester of the fixes of 0.7, as a regression from 74e60977. If a policy's helper took a setting's name, or had `EXECUTE`, any `BEFORE` trigger that set anything gave `0A000`.
The opposite hole was known from reasoning: a volatile function that reads and sets a setting could read its old value beside another call that sets it.

## Cause
`setting_order` went only by the names that a plan shows. A computed name stood for all settings. And a routine's reads of what it sets were left out, since it may have set the value itself.

## Fix
Where only a run can tell, the calls on both sides are watched (`execute::setting_watch`). The statement fails if one changes a setting that another really reads, before or after.
A read of a value that the call has set itself does not count. Caches, and a counter's calls, still go together.

## Test
`access::sessions::only_a_setting_that_is_really_read_must_not_change`.

## Cost
A watched function is checked statement by statement, as under a cursor. Two different functions that count in one setting, in no certain order, are now refused.
