# Stray echoes filled a node's memory

## How it showed

2.5 million datagrams that looked like answers, each with another node id, took a node from 35 to 275 MiB under a limit of 128. It then refused every insert. They needed no credentials.

## Cause

The failure detector made a lasting record for any node that an answer named. Such an answer could also pass a peer behind a firewall off as one that echoes reach, and so shorten its timeout.

## Options

Checking the sender's address would fail where a machine has several, and it can be forged.

## Fix

An answer must return a random token of the asking process (`peers/echo.rs`), which is checked before the node's lock is taken. And the detector ignores one for a node that it does not watch.

## Test

`an_echo_from_a_node_that_is_not_watched_leaves_no_trace`, which was seen to fail, and `only_a_well_formed_request_for_this_node_is_answered`.

## Cost

Eight bytes a datagram.
