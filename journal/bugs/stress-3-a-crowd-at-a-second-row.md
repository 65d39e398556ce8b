# A crowd at its second row stalls the cluster

Found by a tester of size and load, stress-3 of 0.6. It is **open**.

- **How it shows:** 3,000 clients whose payments meet at their second and third rows get a few percent of the capacity, and healthy nodes are failed over.
- **Cause:** thousands wait at four rows, and each probes for deadlocks through the others.
- **What is done:** a long queue for a row's exclusive lock now takes turns. This crowd waits for loans and last agents instead, which take none. [The design](../crowds.md#what-is-missed) has the figures, and the next step.
- **Test:** `patient_blocks_take_turns_at_their_second_row_and_none_is_refused`. The case `overload/a-crowd-at-a-second-row-stalls-the-cluster.py` is still expected to fail.
