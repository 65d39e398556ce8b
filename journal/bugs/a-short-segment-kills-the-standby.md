# A short segment kills the standby

## How it showed

A tester of outside dependencies, outside-1: every node aborted at each start. The same tester spoilt an archive by a failed read (outside-2), a late PUT (outside-3) and an ignored condition (outside-8).

## Cause

Ranges beyond an object's end panic in `object_store`. A failed read passed for a lost manifest, shippers trusted their marks, and a label was written before it was read.

## Fix

Ranges are checked against the size, and a panic in work on the archive is its error. A failed request fails the whole index. Each node reads the manifests back, and takes bases of what they do not reach. The label is read first.

## Tests and cost

The unit tests of `format/segment.rs`. Each node reads the manifests once in two seconds for each node.

If a manifest is lost or damaged, a shipper checks its history against all the others, even those that no longer count. `archive/bad_stores.rs` tests that and the label. [A late PUT](a-late-put-cuts-the-archive.md) has a fix of its own too.
