# A small backup's room was misjudged, in both directions

Found by a developer who ran the tests of memory many times.

## How it showed
`big_commits_of_many_primaries_beside_a_backup_with_little_room` once waited in vain for room on a nearly empty node of 128 MiB. In 2 of about 100 later runs, that node was sent three or four commits where one fits.

## Cause
- A node of one core took huge pages whatever its limit. That one had 64 MiB, and has 50 without them.
- By reading: a primary spares smaller transactions from asking the backup, and judges what is small by the backup's last report. After a restart that was its former incarnation's, or there was none.

## Fix
A node under 384 MiB does not turn to huge pages as it grows. Reports of room are kept by incarnation, and without one only 1 MiB is spared.

## Tests
`a_small_node_takes_no_huge_pages_even_with_one_shard` and `a_backups_room_is_unknown_from_its_restart_until_it_has_said_it_again`.

## Cost
Such a node loses the speed of huge pages. Just after a restart, more writes ask their backup first.
