# A node that a test had paused still answered

A developer saw `sessions::a_call_that_times_out_after_it_has_run_keeps_no_advisory_lock` fail once, at a load average of 150. Its statement was answered after the other nodes had been sent `SIGSTOP`.

The likely cause is that a process's threads run on until one of them has taken the signal. One file of tests already waited for that. Now the harness does, for all. No test's limits or assertions changed.
