# A subscriber stopped at its first reconnect after a rename

Found by a tester of drivers, drivers-5 of 0.7. It was a lead in 0.6.

**How it showed.** After one of a subscriber's publications was renamed or dropped, its stream went on. At the next planned restart it got `42704` at every try.

**Cause.** `Publications::new` looked for each name only at the stream's position and in the present, and not among the former names.

**Fix.** It takes a name that the schema remembers. By itself that would let a new slot name a long-dropped publication, and be sent nothing without an error.
So `check_names` now refuses such a name before the slot records it, unless a publication had it at the slot's position.

**Test.** `a_stream_resumes_after_its_publication_is_renamed_or_dropped`.

**Cost.** None.
