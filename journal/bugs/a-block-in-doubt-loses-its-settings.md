# A block in doubt loses its `SET` and `LISTEN`

Found by a tester of the core, core-1, in 0.4.

**How it showed.** One partition's backup and arbiter were paused for 10 s. A block got `08007`, and had committed. Its session stayed open, missed notifications and kept its old time zone, in 3 of 3 runs.

**Cause,** by reading. `Session::fail` rolls the session back even when the outcome is unknown. `SET ROLE`, held cursors and temporary tables may be lost likewise.

**Fix.** A session whose settings, channels or held cursors depend on the outcome is closed, without a word, a second after the ReadyForQuery that follows its 08007. A first version said 57P01 at once, and the Rust driver reported that in place of the 08007, which reads as not committed. A whole transaction with a lasting `set_config` runs at its gateway, which otherwise would not know of it. `currval` and `lastval` are forgotten.

**Test.** `a_session_whose_state_is_in_doubt_is_closed`, in `server/tests/outcomes.rs`.

**Cost.** A transaction with a lasting `set_config` is first run in vain at its coordinator.
