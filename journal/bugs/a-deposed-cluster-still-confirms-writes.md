# After a promotion, the old cluster lets the same money be spent again

Found by a tester of the listed issues, listed-8 of 0.6. It was known-11.

## How it showed
A standby was promoted while its original ran and could reach the archive. A wallet of 100 paid 100 in each.

## Cause
Nothing told the original.

## Fix
Once the standby's nodes are held, `promote` has them write a sealed object to the archive, and waits 2 s. Every node of the original looks for it each second, and a login waits for a recent look.
One that finds it ends its sessions, and adds a byte to the archive's setting in the catalog. So nodes without the store stop too, and a restart forgets nothing.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What if the store is away as a node starts? | It serves, after 2 s at most | To refuse would let an outage of the store stop payments |
| What if it is away at the promotion? | The promoted nodes keep trying | It often returns together with the old region |
| When is the mark written? | After the hold, which is for good | Before the drain would save more commits, but a promotion that then fails would stop the only cluster |
| How does the operator read? | A superuser's option at login | A read-only mode for the cluster would let applications read stale balances |
| Does the process exit? | No | A supervisor would restart it for ever, and nothing could be read |

A drill would now stop production, so `promote --rehearsal` writes no mark, and `cluster reinstate` undoes a mistake.

## Test
`archive::deposed`.

## Cost
A promotion takes 2 s longer, and a node makes one more small request a second. The standby needs the right to write one object. The first login after a start waits for the store, for 2 s at most.
A node that was paused through the promotion serves its open sessions until its next look, which begins as it wakes.
