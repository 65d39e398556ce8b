# Building without libclang

**The problem.** `cargo build --release` should work on a machine that has only Rust and a C compiler.
PostgreSQL's parser comes through `pg_raw_parse`, which runs bindgen at every build, which needs libclang.

- Have `make` install libclang. Then plain `cargo build` fails, with a message about a library that has
  nothing to do with a database.
- Keep a copy of `pg_raw_parse` with its bindings generated: 35 MB of somebody else's C.
- Replace bindgen, for that one build script, by a hundred lines that replay its recorded output: 1.4 MB
  of text. This is `vendor/bindgen`.

The headers are part of the crate, so the output can change only with its version, and the stand-in
refuses any other version. The recorded function bindings are byte for byte those of a real build. The
stand-in also turns on `cc`'s parallel feature: a clean debug build of the parser took 18 s on 32 cores.

**What failed at first.** The build script uses features of `syn` that it never asks for, and had them
only because bindgen does.

## Reversed
The stand-in was patched in under bindgen's name for the whole workspace, so any other dependency that used
bindgen would have failed to build. It did not check the architecture, and no test checked the recording.
`make` installs packages anyway, so it now installs libclang too, and the 22,877 recorded lines are gone.
