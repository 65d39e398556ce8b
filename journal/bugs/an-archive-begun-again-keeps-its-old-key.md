# An archive that is begun again keeps its old key

Found by a tester of plain use, user-7 of 0.6.

## How it showed

The operator put a new key first, stopped the archive and began it again in the same place. Once the old key was destroyed nothing could be restored, and the status showed no fault.

## Cause

An archive is opened by whichever key of the file fits, and the nodes then hold that in memory.

## Fix

To begin archiving is refused unless the archive's key is the file's first. A running archive's `--keep` can still be changed. Each node also reads the file as it reads the manifests back, and reports an error if the key has gone.

## Tests and cost

`an_archive_does_not_stay_under_an_old_key_unnoticed`. To go on with a stopped archive under an older key now takes a file that lists it first.
