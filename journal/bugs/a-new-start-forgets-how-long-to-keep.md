# A new start forgets how long to keep

## How it showed

A tester of the archive, archive-3: `--stop` and `--continuous` cut 90 days to 7, and the rest was deleted.

## Cause

The time was only in the setting that `--stop` deletes. Pruning also trusted the time of day.

## Fix

The command asks the shippers. If none has a setting, the default of 7 days is only for an archive with no manifest. Any other keeps everything, and the status says so. Pruning also counts back by monotonic time.

## Tests and cost

`archive/retention.rs`. Time in which no shipper ran does not age the archive.

An operator who gives no `--keep` after `--stop` pays for a growing store.

Storing the time at the end of each manifest worked, but is a new format, which needs a new cluster version. Asking one shard's catalog was tried. Just after `--stop` it gave the old setting, for a reason that was not traced.
