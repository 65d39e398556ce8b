# Two notifications in turn failed a big insert

## How it showed

A tester of connections, connections-7: `54000`, though only two would have been sent.

## Cause

Only a repeat of the last one was dropped before they were counted.

## Fix

The transaction keeps a set of its notifications, from which a rollback removes its own.

## Test

`repeated_notifications_do_not_count_towards_the_limit`.

## Cost

Each distinct notification is held twice until the commit, and is counted so.
