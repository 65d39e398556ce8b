# Two logs that were overwritten in place were served

## How it showed

On three machines one node stopped, and the other two went on. `cp -a old/. .` put both back to when it had stopped, and the three served the old rows.

## Cause

That keeps the files' births and restores their times, so the old manifest's [stamp](old-files-in-an-existing-log-are-served.md) still matched, unless a segment had come or gone.

## Fix

A manifest is saved as a new file, whose birth no earlier stamp matches. It is now saved at each start too, and every 300 ms while the log grows and one of the node's replicas has no working arbiter.
So within a second either a witness knows of a write, or the files do. No rule of recovery has changed.

## Test

`two_logs_that_are_overwritten_in_place_with_their_old_times_are_refused`, which was seen to fail without the fix. Twenty kills of all nodes under load, each with one node away, gave no false alarm.

## Cost

Two fsyncs at each start, and about seven a second while an arbiter is missing, off the path of commits. A cluster of two members does without the latter.
A program that copies a running node's directory then sees `manifest.new` come and go more often, and `cp -a` failed on that once in 154 copies.
While an arbiter is missing, a node whose disk fills up [stops at once](a-stamp-stops-a-node-on-a-full-disk.md), and not when it next needs a segment.

## What failed

Nothing. Saving it all the time was not tried, since hundreds of nodes may share a disk.
