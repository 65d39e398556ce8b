# A packaged node kept its record of the first peer on the data's volume

## How it showed

Found by a tester of failures, failures-5 of 0.7. The volume went back to a snapshot from the cluster's single-machine days, and the node started without `--join`. It served a balance of 100 where 0 was confirmed.

## Cause

[The record](a-lone-disk-without-join-serves-old-rows.md) is under the user's home, which the package and the image make the data directory.

## Fix

Both set `XDG_STATE_HOME` to a folder beside it. A node warns if the record is on the data's file system.
It does not search for another place: `/var/tmp` is private under the unit, and no other is sure to be writable and kept.

## Test

`the_package_and_the_image_keep_the_record_apart_from_the_data`. The unit has not been run under systemd.

## Cost

One more folder.
