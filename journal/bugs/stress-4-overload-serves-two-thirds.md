# An overloaded cluster served two thirds of its capacity

Found by a tester of size and load, stress-4 of 0.6. It was known-62. It is partly open.

- **How it showed:** three nodes at 2 to 10 times their capacity served 54% to 76% of it.
- **Cause:** early refusals brought clients back four times a second, and the slots grew with a delay that they caused themselves.
- **Fix:** refusals leave at a limited rate, and a refusing shard whose ticks are all late runs fewer. [The design](../crowds.md) has the figures: 73% to 102%.
- **Test:** `a_crowd_that_resends_at_once_gets_few_refusals_and_none_late` and the three after it, in `crates/admission/tests`.
- **Cost:** in a large crowd a refusal comes after up to `--max-queue-wait`, and not a quarter of it.
