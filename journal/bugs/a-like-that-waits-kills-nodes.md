# A `LIKE` that waits for a lock kills nodes

Found by a tester of locks, locks-1, in 0.4.

**How it showed.** `LIKE 'ann%'` on a key or an indexed column waited for a lock. With `log_lock_waits` on, the client's node aborted after
a second, and with a client on each node all three did. Opening the console killed its node. `shardline_lock_waits` gave XX000, and the victim
of such a deadlock had its connection closed.

**Cause.** `Schema::describe_key` decoded the start of a locked range as a whole key. That of a `LIKE` is bare text with no terminator, so
the decoder panicked. The log of waits and the console ran under no guard, and any such panic aborted the process.

**Fix.**

- There is one decoder, `key::try_decode`, and it can fail. `decode`, for stored keys, is that and an `expect`. Both readers of a range's end use the first.
- A report cannot end the process. Every question of the HTTP port (`Handle`), every answer to another node's survey (`Engine::respond`) and
  each round of the log of waits runs under a guard. A panic on the HTTP port's own threads ends only its request.
  The background sweeps and the clients' connections were on fibers already.
- A panic in the crates that keep the data, or while they change their state, is still fatal. So is one on the disk's thread or in the links to peers.

**Tests.** `lock_waits::a_wait_for_the_range_of_a_like_is_logged_and_shown` and `the_victim_of_a_deadlock_over_the_range_of_a_like_is_told` failed before the fix.
`a_panic_in_an_operators_report_costs_only_that_request` uses a route that only debug builds have. `the_start_of_a_key_is_no_value` cuts keys of every type short.

**Cost.** None.
