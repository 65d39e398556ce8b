# The checker's PostgreSQL can lose its port

Found by a developer, in a run of the suite on a crowded host.

## How it shows
`weak_isolation_is_caught` failed once, since PostgreSQL did not start. Its log was not kept.

## Cause
By reading: the test took an ephemeral port and gave it back, seconds before PostgreSQL bound it. Any socket could take it meanwhile.

## Fix
It claims a port by `Ports::claim`, as clusters do. Every other test that binds port 0 keeps its listener. There is no cost.

## Test
None forces the race. The tests in `crates/checker/tests/postgres.rs` are otherwise unchanged.
