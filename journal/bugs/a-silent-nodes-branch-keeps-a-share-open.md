# A silent node's branch keeps a share open

Found by the simulator: seed 9000700104 at 02caf798. A client waited 2.2 s while one node was isolated, where 1 s is allowed.

**Cause.** That node's transaction had run a job in a share, and had not prepared. Such a branch is aborted once it has been idle for a while and its sender has failed.
But the share's holder reminded the sender about every 0.1 s, and noted that in the branch's time of last activity. So the branch never looked idle. The share stayed open, and the counter's readers and exclusive writers waited, until the node came back.

**Fix.** The reminders have a time of their own. With only that change, the same seed's longest wait is 0.31 s.

**Test.** `shares::a_share_does_not_wait_for_the_unprepared_branch_of_a_silent_node`.
