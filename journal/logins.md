# Rules for logins, proxies and lockouts

## The problem

A trial against PCI DSS found only passwords on the SQL port. There were no rules by address and no second factor, and the password `x` got in after 30 failures.
Behind HAProxy every client had the proxy's address, in the audit log too.

## The rules

The format is `pg_hba.conf`, since auditors and operators know it. Its parser is ours, in two small files. What it lacks is an error, because a line that is skipped can be a `reject`.

One test gives 16 files and 14 clients to both Shardline and PostgreSQL 15, and demands the same first line from psql in all 224 pairs. Both must also refuse 17 bad lines. We are stricter on purpose in these:

| PostgreSQL | Here | Why |
|---|---|---|
| Takes an unclosed quote, or a no-break space, as part of a name | An error | The rule would match nobody |
| Only warns of `hostssl` without TLS | An error | The same |
| Goes by the first common name | There must be one | An authority may have checked only the other |
| Under `verify-full`, checks the password before the name | Another's certificate gets a decoy | It could try the password, and lock the role out |

A rule that names no `+role` is decided without the catalog, so a flood from a refused address costs no other node anything.

**Clients' certificates do not come from the cluster's authority.** That was the obvious design, and it would have made each client a node: the peer port took any certificate that chained to `ca.pem`.
That was already a hole under a company's authority. The peer port now demands the nodes' name, and `--ssl-ca-file` refuses the cluster's authority as well.

## The PROXY protocol

The header could be read on the shard, as the first step of a login. But then a stalled header holds a slot, and all of a proxy's clients share one turn in the queue, which is fair by address.
So it is read before the queue, by a task that lasts 5 s at most. The parser is the crate `proxy-header`.

A named proxy must send a header. If it were optional, a balancer that was set up without it would let each client send its own.
A header that says 127.0.0.1 means the proxy's machine. Taken as it is, it would have earned the trust that a node gives its own loopback.

## The lockout

Only the last of these was built. N is the role's limit.

| Where failures are counted | Tries in one lock time | Cost |
|---|---|---|
| On each node | 200 N, on 200 nodes | None |
| In the catalog | N | Each guess changes the schema on every node |
| In rows of the system partition | N, through failovers too | A stored format, and a synced write for each guess |
| In the memory of that partition's primary | N for each process that is primary in that time | One request for each login of a role that opts in |

An outsider cannot cause a failover, so the weaker bound was accepted at first. [Copies on every shard](security-check.md#a-lockout-through-restarts) came later. Rows are the way on if a lock must outlive an outage of all nodes.

Four things would each have undone it:

- **Checking before the password, and counting after.** Then 1,000 parallel logins all pass the check. So there is one request, after the proof and before the answer. Of 60 guesses at once on three nodes, exactly 3 are tried.
- **The server's own SCRAM proof.** It was sent as soon as the client's was right, and the refusal after it. So a locked role would still have confirmed the right guess, as an expired password already did.
- **A reset at each success.** An application that logs in every second would then allow N - 1 guesses a second.
- **The request's round trip,** which only a role that exists makes. Every password is now refused 100 ms after its proof.

A shard remembers a lock for a second, so a flood on a locked role sends the primary almost nothing.
These are 900 wrong passwords in 3.2 s from 30 threads, on three local nodes of a debug build, in three runs:

| Role | Packets between nodes | Median time to the refusal |
|---|---|---|
| No logins | 333 to 354 | |
| Does not exist | 1,650 to 1,822 | 101.6 to 101.8 ms |
| Locked | 1,734 to 1,830 | 101.7 to 101.9 ms |
| Counted, and not yet locked | 3,587 to 3,983 | 101.6 to 101.8 ms |

The logs took 16 to 18 bytes in eight of the nine floods. The first, of the role that does not exist, saw 63 kB, which was not explained and did not recur.
The packets of the second row are the check of the catalog that each login has always made. Payments' latency under such a flood was not measured.
