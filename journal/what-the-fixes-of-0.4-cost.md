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

## At 87e5e9c8

In turn three times on the same kind of machine, but both built by `make build`, and with a minute at the fixed rate. Times are p50/p99/p99.9, in ms.

    scripts/measure --nodes 4 --seconds 5 kestrel production; scripts/measure --nodes 4 --seconds 60 kestrel@220000

| | 0.4 (c15f16f2) | 87e5e9c8 |
|---|---|---|
| **`kestrel` flat out**, tx/s | 364,655; 417,209; 391,824 | 370,603; 395,489; 420,938 |
| User + system µs | 38+19; 32+18; 35+18 | 37+19; 34+18; 31+18 |
| Cross-shard | 7.8/13.2/20.0; 6.9/12.2/16.1; 7.5/12.9/17.0 | 7.6/18.8/46.6; 7.0/17.3/52.2; 6.5/13.8/46.1 |
| Hot row | 8.0/12.9/21.9; 7.0/11.8/14.3; 7.6/12.3/15.1 | 7.9/18.7/47.4; 7.1/16.1/52.5; 6.7/13.4/46.6 |
| **220,000 offered**, tx/s | 220,091; 219,927; 220,029 | 220,059; 220,029; 219,956 |
| User + system µs | 50+44; 49+45; 47+47 | 50+43; 50+44; 48+45 |
| Cross-shard | 2.8/8.3/64.0; 2.6/4.7/8.7; 2.3/4.1/7.1 | 2.7/111/188; 2.7/106/200; 2.5/60.9/131 |
| Hot row | 2.8/8.6/67.6; 2.6/4.7/8.8; 2.4/4.0/7.3 | 2.7/113/190; 2.7/106/201; 2.5/61.4/133 |
| **`production` flat out**, tx/s | 267,172; 291,329; 296,035 | 272,643; 278,190; 317,673 |
| User + system µs | 55+24; 50+23; 50+22 | 53+23; 51+23; 45+21 |
| Cross-shard | 9.5/27.5/37.6; 8.8/27.9/38.7; 8.6/24.4/34.3 | 8.6/30.5/155; 8.3/39.4/133; 7.6/23.4/143 |
| Hot row | 13.4/29.9/37.6; 13.1/30.5/41.2; 10.4/27.0/34.8 | 14.7/33.3/163; 10.4/57.3/156; 8.1/26.9/161 |
| Reports | 1.0/s; 0.2/s; 1.0/s | 0.8/s; 1.0/s; 1.0/s |
| Their times | 74.8/109/109; 75.8/75.8/75.8; 36.9/64.5/64.5 | 84.0/129/129; 53.2/218/218; 42.8/75.8/75.8 |
| The feed's lag | 0.157s; 0.168s; 0.274s | 0.084s; 0.264s; 0.197s |
| Seconds that the CPUs waited for their host, in each round | 6.29; 1.05; 0.73 | 0.7; 1.25; 1.05 |

**The tail is much worse.** At 220,000 the median p99 rose from 4.7 to 106, and every run misses the goals for p99 and p99.9. 0.4 missed only the p99.9 of its first run. Flat out, the median p99.9 rose from 17.0 to 46.6, and for `production` from 37.6 to 143.
Waits for the host do not explain it, and it is not traced. The runs above held the fixed rate for only 5 s, on another kind of build, so they do not show when it began.

The median rates are within 0.4's ranges: 1% higher for `kestrel`, and 5% lower for `production`. The second run of `production` on 87e5e9c8 had 605 retries, with "a partition is overloaded" for `refund` and `agency_fare`. No payment failed, and all the books were right.
