# A short segment kills the standby

## How it showed

A tester of outside dependencies, outside-1: every node aborted at each start. The same tester spoilt an archive by a failed read (outside-2), a late PUT (outside-3) and an ignored condition (outside-8).

## Cause

Ranges beyond an object's end panic in `object_store`. A failed read passed for a lost manifest, shippers trusted their marks, and a label was written before it was read.

## Fix

Ranges are checked against the size, and a panic in work on the archive is its error. A failed request fails the whole index. Each node reads the manifests back, and takes bases of what they do not reach. The label is read first.

## Tests and cost

The unit tests of `format/segment.rs`. Each node reads the manifests once in two seconds for each node.

## What is left

The last three have no test in the project. A clone still goes by an index with a damaged manifest. Instants between a late PUT and the new bases are a gap.
