# A quick CI

At `bcdd59e6`, `.ci/run` took 35 minutes from a fresh clone on 32 idle cores. It ran five targets in turn, compiled our crates five
times, and let Cargo run 66 test programs one after another. The aim was 15 minutes, and 8 for `make test`, with no check lost.

**Every figure below is from one run on 32 cores with a load average of 40 to 150.** Trust the CPU times and the ratios, not the wall times.
The whole has not yet been timed on an idle machine. When the load reached 280, the checker's run with splits failed: partitions were still
moving after the 90 s that it allows.

## What each change gains

| Change | Before | After |
|---|---|---|
| nextest runs tests side by side | At least 1,026 s: the sum of each program's slowest test, even with the loops split | 268 s, 20 at a time |
| Each SQL file is three tests | Loops of up to 240 s (the sum of their parts) | The longest takes 41 s |
| Each anomaly is two or three tests | 452 s in five loops (likewise) | The longest takes 40 s |
| 27 of the server's test programs are one | 27 builds of the harness and 27 links; not timed | One, of 41 s |
| One optimised build, for CI and `make demo` | Two in turn, 86 CPU-minutes | 39, with the checker |
| The four builds and the installs run side by side | 3,309 s, their sum (too high, as they slowed each other) | 879 s, the longest |
| `bindgen` and the macros are not optimised | The parser's build script starts after 150 s | 115 s, and 2.6 CPU-minutes less |
| The parser's C files compile side by side | That script takes 102 s | 61 s |
| Every test target names the whole workspace | `--package` changed `tokio`'s features, so the server was compiled again | Nothing is |
| The checker's eight runs, four at a time | 814 s, their sum | 271 s; the run with every fault takes 269 |
| Applications, the upgrade and known issues overlap | 216 s, their sum | 120 s, the longest |

## No check was lost

The names from each program's `--list` at `aef0d067` were compared with those that nextest ran.

| | Before | After |
|---|---:|---:|
| Tests with the same name, which `make test` runs | 874 | 874 |
| Ignored there: applications, upgrades, known issues and long runs | 57 | 56; one went with the support for 0.2 |
| 106 SQL files, on PostgreSQL, on one node with a backup, and on three | 3 loops | 318 |
| 26 anomalies, calm and stirred, and 17 of them on PostgreSQL | 5 loops | 69 |
| New meanwhile | | 5 |
| **All** | **939** | **1,322** |
| The checker's runs, with the same flags | 8 | 8 |

No seed, limit or timeout changed. The doc tests (there are none yet), rustfmt and clippy still run, and ruff, mypy and `make test-training` are new.
Two things differ. Each anomaly now has a fresh cluster, and no longer one that earlier cases have used.
And the checker breaks the plain optimised binary, not the guided one that is released.

## Choices

- **nextest, built from source without optimisation.** It takes 7 CPU-minutes, beside builds that take longer. Users may lack conda, and the wheel
  on PyPI is not its makers'. Running Cargo's test programs under `xargs -P` needs no install, but each would start a thread for every core, and
  no test could be given room.
- **The simulator's seeds and models are not split.** That was the plan. But the campaigns and searches already use many cores, and the main campaign
  demands that its seeds *together* reach every rare path. They start early, under `nice`, and fill the cores that sleeping cluster tests leave.
  The slowest, one scenario of the scale simulator, took 140 s of the 268, so splitting would end the run no sooner.
  On a machine that others keep busy, `nice` makes them last: 374 s of 382.
- **Tests that judge real time go first, and count as four.** No build runs beside any test: the first idea was to make the optimised build beside
  `make test`, where it would have starved them. The checker has a stage to itself, with eight cores for each run.
- **Ports.** The tests claimed theirs, but the checker and `scripts/build` drew at random from a range that overlapped, and could take the ports of a
  node that was down. Now tests and the checker share one allocator, and the scripts keep below its range.
- **The previous release has a build folder of its own**, which is deleted. Sharing the tests' saved CPU time, but Cargo's lock put the two in series.
  The same goes for clippy. On two cores, this and nextest's build make the run longer.
- **`release` has 16 codegen units, not one**, as the guided build already had. With one, a crate is optimised on a single core.
  What that costs a plain `cargo build --release` at run time was not measured.
- **A wrong guess:** that our own crates were the critical path. In a fresh build, the SQL crates waited 7 of 14 minutes for the parser's bindings,
  since `[profile.dev.package."*"]` also optimises what only runs during the build.

## What keeps the guided build from rotting

It differs from the plain one by compiler flags and by its training. The training is what our changes can break, so CI runs it on the plain binary.
`scripts/build` used to fall back to a plain build on any error. Now it does so only on a machine that lacks the cores, the ports or `llvm-profdata`, so
a flag that a new compiler refuses fails `make build` and `make package`.

## The whole, at 414633af

A fresh clone took 889 s, at a load of up to 70 from other builds: 392 s to compile, 207 s for the tests, 72 s for the applications and what runs beside them, and 214 s for the checker.
`make test` was 326 s of compiling, beside the other three builds, and 199 s of tests.
