# A restore names a later time than it has

Found by reading. Once a fast clock is mended, the hybrid clocks all but stand still. Between two samples, a clock was then read as the *end* of their interval, and a time as the clock at its *start*.
An interval is usually a second, but no samples are taken while the archive is away. So `--as-of` could restore the start of an outage, and print the time that was asked.

A point's time is now a lower bound, and `--as-of` prints that if it is over 2 s early. The restore itself [was mended later](a-restore-into-an-outage-is-early-or-late.md).
Only the bound has a test, in `timeline.rs`. It costs one more bisection.
