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
