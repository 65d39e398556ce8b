# An old snapshot reads a replaced view through its owner's function

Found by a tester of the fixes, again-2. Open.

## How it showed
A guest's open snapshot read the old version of a view through an unchanged `SECURITY DEFINER` function of the view's owner.

## Cause
`rights_without` exempts the acting owner, and not only the session's role.

## Fix
None has been tried.

## Test
`tests/known-issues/cases/again/a-definer-lends-a-replaced-view.py` is expected to fail.
