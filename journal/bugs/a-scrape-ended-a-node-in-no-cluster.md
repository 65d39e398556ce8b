# A scrape of the metrics ended a node that was in no cluster

**Found** by the scale simulator's scenario `growth`, half an hour after [the ranking](../quiet-machines.md) had brought it in. No release had it.

**How it showed.** A node that had yet to join panicked when it was asked for its rank. The server asks that for `/metrics`.

**Cause.** The rank says whether the node has a replica of the oracle, and looked up partition 0's route. Such a node has no routes.

**Fix.** With no route, it has no replica. That costs nothing.

**Test.** `ranking::a_node_that_is_in_no_cluster_has_a_rank_for_its_metrics` in `versions`, and that scenario.
