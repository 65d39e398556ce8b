# An old snapshot reads a replaced view through its owner's function

Found by testers of the fixes, again-2 and streams-4.

## How it showed
A guest's open snapshot read the old version of a view through an unchanged `SECURITY DEFINER` function of the view's owner. It also kept a mask that was called by a computed name, had got another default or `SET`, or had been dropped or renamed and made again.
And a view with a column that was named like a replaced function was refused, beneath another view with `42501`.

## Cause
`rights_without` exempts the acting owner, and not only the session's role. Who calls a replaced function was guessed from the words in each body.

## Fix
`Run::check_borrowing` goes by what is really used. While a job has another role's rights, or has used another's view, it is refused whatever has been redefined or dropped, or has a new namesake, unless the session's role owns it. The error is always `40001`.

## Test
`borrowed_rights_reach_nothing_that_has_been_replaced`.

## Cost
A request that uses another role's view is refused a replaced function even if it calls that outside the view.
