# A hung archive mount stops every login

Found by a tester of the fix for listed-8, failures-1. It was in no release.

## How it showed
Nodes restarted while the archive's mount did not answer. They were ready, but answered no login.

## Cause
Opening an archive makes blocking calls. They ran on the thread that lets logins pass after 2 s of silence.

## Fix
Each look for the promotion's mark runs on a thread of the blocking pool. The login got no deadline of its own, since one would run out in a pause of the process, and let it pass unchecked.

## Test
`archive::deposed::an_archive_that_hangs_as_it_is_opened_stops_no_login`.

## Cost
One more thread on a node that has an archive.
