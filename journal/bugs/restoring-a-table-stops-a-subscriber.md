# `restore --table` stopped a subscriber of all tables

Found by a reviewer of the design, review-2.

## How it showed
The subscriber failed on the restore's table of steps, which nobody could have made there, and got no later row.

## Cause
That table and the draft of the copy were published like any other.

## Fix
A restore's scratch schema is known by its name (`is_scratch_namespace`), and no table in it is publishable. Only a superuser can make one, and no schema is renamed to or from such a name, so no table leaves a publication unnoticed. The finished table joins as one that is moved from another schema does: a subscriber copies it at its next refresh.

## Test
`the_copy_is_not_granted_and_is_published_only_when_it_is_whole` in `server/tests/archive/rescues.rs`. A run with a real subscriber passed too.

## Cost
A node of 0.4 still publishes the scratch tables, so finish an upgrade first.
