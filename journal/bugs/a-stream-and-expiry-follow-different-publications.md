# A stream and expiry followed different publications

Found by a tester of the clients, callers-7, callers-9 and callers-11.

## How it showed
`p` was renamed under a live subscriber, and another `p` was made and dropped. All later rows expired unsent: 100 of 100.
And a subscriber that came back after another publication had taken the name was not sent what the renamed one had published meanwhile.
One that ran `REFRESH PUBLICATION` after a rename forgot its tables, and acknowledged their changes without applying them.

## Cause
Two rules said which publication a name means. Expiry took every one that had ever been renamed from it. A stream took the last that it had itself seen under that name. A refresh goes by a third, since it lists only present names.

## Fix
Both now ask `is_followed_as`, of the schema of the change's time. It gives the last publication to have had the name, since a rename's record is marked when another takes that.
Those records are now part of the feed's history of the schema. A refresh that gives a former name counts as giving up its tables, which pauses them.
If an earlier release made the rename, that is every published table which the refresh does not list (fifth-6).

## Tests
`a_renamed_publication_is_not_followed_again_once_another_has_had_its_name` and `a_renamed_publications_backlog_is_sent_after_another_has_taken_its_name`, and the last step of `a_subscription_that_lists_other_publications_has_forgotten_its_tables`.

## Cost
None.
