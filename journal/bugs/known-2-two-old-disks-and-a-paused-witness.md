# Two old disks and a paused witness served old rows

## How it showed

The backup was down, and the other two went on with a fourth node as their witness. Both got old disks while the fourth was paused. The three served the old rows.

## Cause

Recovery heard only the nodes that some disk named.

## Fix

If two of an epoch's nodes have restarted or are lost, recovery also hears from its *onlookers*: the six active members that follow its primary, which up to nine nodes is all of
them. Every node logs each fully replicated epoch. Until a new epoch is one, its primary reports to the onlookers as witnesses, unless the new arbiter is among them.

Six were [not enough](old-rows-are-served-if-all-onlookers-were-away.md) in a larger cluster.

**What is left,** unless the disks are [known to have been put back](two-directories-that-are-put-back-serve-old-rows.md). If every other machine was away too, there is no witness, as with three. And a witness that joined after the old copies were made, while the third node was away, is on no disk that
answers. Nothing can ask a node of which nobody knows.

## Test

The model's `--two-disks` now lets every node outside the epoch have missed it, and `onlookers` has a counterexample when it is dropped. Seeds from 5,500,000,000, with the
mutant of that name; `shardline-checker two-disks --nodes 5 --circumstances third-away`. A quarter of the other seeds run with no onlookers, since in a small cluster they would hide the loss of any other rule.

## Cost

Availability: after two of a partition's nodes have restarted, it waits for up to six more, until they are back or forgotten. One fault at a time never needs that.
A cold start has up to three times the messages and promises; its time was not measured.

## What failed

Making every member an onlooker would take a promise, and an fsync, from every node for every partition.
