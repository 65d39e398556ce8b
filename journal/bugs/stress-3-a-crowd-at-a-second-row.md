# A crowd at its second row stalled the cluster

Found by a tester of size and load, stress-3 of 0.6. It is **partly open**.

- **How it showed:** 3,000 clients whose payments meet at their second and third rows got a few percent of the capacity, and healthy nodes were failed over.
- **Cause:** thousands waited at four rows, for locks, loans and last agents. Each probed for deadlocks through the others, and none was refused.
- **Fix:** a long queue for a row's exclusive lock takes turns. So do requests that lose deadlocks at a last agent. [The design](../crowds.md#later-rows-that-are-hot) has the figures.
- **Tests:** `patient_blocks_take_turns_at_their_second_row_and_none_is_refused`, `a_last_agent_refuses_its_crowd_only_while_others_succeed_there`, and the scale simulator's
  `a_crowd_whose_hot_rows_come_after_its_first_is_served_in_part_and_refused_in_part`.
- **Cost:** one that finds no turn free wastes a first run, with its prepares and sequence numbers.
- **What is left:** a crowd that comes all at once is inside before the first deadlock. In the simulator it drains in 2 s. On real nodes, on a host with a load of 170 to 210, the case served 30% and 47% in its 15 s, with no failover.
  Unrelated updates nearly stopped meanwhile, and the slowest payments took 19 and 29 s. Neither was traced, and no quiet machine was tried. The next thing to try is to count an agent's turns from its first request, and double them with each round of successes.
