# What the fixes of 0.4 cost

c15f16f2 and e75e3896 ran in turn three times, on a virtual machine with 32 cores (AMD EPYC). Both were built by `make build-quick`, so these are below the figures of the guided build.

    scripts/measure --nodes 4 --seconds 5 kestrel kestrel@220000 production

| | c15f16f2 | e75e3896 |
|---|---|---|
| Flat out, tx/s | 262,715; 229,490; 284,217 | 242,877; 299,354; 273,297 |
| 220,000 offered, tx/s | 169,082; 219,882; 220,103 | 144,544; 219,373; 219,775 |
| Its cross-shard p99, ms | 1,491; 9.8; 9.9 | 3,080; 6.9; 18.2 |
| `production` flat out, tx/s | 137,537; 220,796; 204,913 | 183,946; 222,066; 205,874 |
| Seconds that the CPUs waited for their host | 85; 25; 8 | 96; 1; 20 |

The books were right after each run. No difference is beyond the noise, which follows the waits for the host.
Not measured: the audit log's synchronous writes, the confirmations of the catalog for new statements and for roles that are no superuser, and reports beside each other.

## At c0922282

The same method, on a quieter host: the CPUs waited under 2 s in each run.

| | c15f16f2 | c0922282 |
|---|---|---|
| Flat out, tx/s | 278,238; 297,105; 302,978 | 296,244; 284,950; 286,943 |
| Its cross-shard p99, ms | 18.8; 18.8; 19.2 | 18.3; 35.1; 31.5 |
| Cross-shard p99 with 220,000 offered, ms | 9.0; 7.3; 6.9 | 6.9; 6.3; 7.0 |
| `production` flat out, tx/s | 204,244; 213,274; 220,087 | 209,897; 204,292; 217,520 |

The books were right after each run. The p99 flat out was worse in two runs of three. One run of `production` also had 1,069 retries for "a partition is overloaded", which 0.4 never had. The p99 was not traced.

Two rules give that error to a query. The queue of reports is new, but refuses only beyond 256 waiters, and `production` sends one report a second. That leaves flow control, whose code is 0.4's: it refuses once 128 have queued for a partition whose replies are late.
Why they were late is unknown. On a crowded host, at a tenth of this rate, neither build had a retry in three runs each, nor with one node stopped for 70 ms in every 80.

## At 592e221a

By the same method, at cluster version 5. The times are p99, in ms.

| | 0.4 | 592e221a |
|---|---|---|
| `kestrel` flat out, tx/s | 290,634; 285,228; 287,203 | 287,683; 275,911; 292,403 |
| Its time | 21.0; 17.9; 19.8 | 17.5; 19.6; 17.8 |
| The time at 220,000 offered | 12.7; 18.8; 7.3 | 11.4; 8.3; 7.4 |
| `production` flat out, tx/s | 214,400; 217,234; 221,807 | 194,369; 213,672; 211,234 |
| Its time | 31.0; 26.1; 31.4 | 48.4; 38.1; 47.4 |

`kestrel` is level. `production` is worse in every run: by 3% in the median rate, by half in p99, and twofold in p99.9. That is not traced. No client had to retry, and all the books were right.
