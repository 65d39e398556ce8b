# Under a limit on virtual memory, costly statements held their node

## How it showed
On three nodes under `ulimit -d`, `SELECT count(*) FROM t WHERE id::text > repeat('x', 50000000)` caused 104 failovers. With the fix it causes none.

## Cause
A fiber that is paused keeps a stack of 512 MiB. The statement's first few pieces took all that the kernel would give. The rest ran on the thread's stack, where they could not yield, and all in one turn.

## Fix
Once the kernel has refused a stack, a transaction's jobs on a node have one at a time. A poll that gets none waits for a turn of its own, and fails with 53200 at its first checkpoint after 100 ms.
The stacks were not made smaller: they are for recursion that has no checkpoint, where an overflow would end the process.

## Test
`jobs_that_outnumber_the_stacks_do_not_keep_the_thread`, in `fiber/tests/few_stacks.rs`. It fails without the fix.

## Cost
Only under such a limit, or strict overcommit. While all stacks are taken, every poll waits for a turn, which may last 100 ms, and a further costly statement can get 53200. One call into a library is still not interrupted.
