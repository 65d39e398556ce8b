# Unfinished fixes

These are not in the product, since they had not been through the full tests.

| Patch | For | State |
|---|---|---|
| [Keep the archive's backlog](patches/keep-the-archives-backlog.patch) | archive-1, archive-3, outside-1, listed-15 | Its cases and the archive's tests pass. It adds to the manifest's format with no gate, and no upgrade test has run on it. A standby still stops at a real gap. |
