# Some costs were never refused

Found by a tester of size and load, stress-5 of 0.6, and known-63.

- **How it showed:** crowds got neither answers nor refusals if they computed for 0.25 ms, in a block's later statement, in another partition, or beside an advisory lock.
- **Cause:** jobs of under four slices queued where no gateway saw it, and only jobs that could start again took turns.
- **Fix:** a job's first slices do not queue, and work that has begun waits in place. See [the design](../crowds.md#one-rule-for-every-cost).
- **Test:** the last three of `transaction/src/tests/long_turns.rs`.
- **Cost:** in a crowd of over 128 on one core, a block's costly later statement can get `40001`.
