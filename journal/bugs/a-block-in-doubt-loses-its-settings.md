# A block in doubt loses its `SET` and `LISTEN`

Found by a tester of the core, core-1, in 0.4. **Open:** no fix has been tried.

**How it showed.** One partition's backup and arbiter were paused for 10 s. A block got `08007`, and had committed. Its session stayed open, missed notifications and kept its old time zone, in 3 of 3 runs.

**Cause,** by reading. `Session::fail` rolls the session back even when the outcome is unknown. `SET ROLE`, held cursors and temporary tables may be lost likewise.

**Test.** `tests/known-issues/cases/commit/a-committed-listen-is-dropped.py`.
