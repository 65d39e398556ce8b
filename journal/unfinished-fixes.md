# Unfinished fixes

These are not in the product, since they had not been through the full tests. The first two change the same files.

| Patch | For | State |
|---|---|---|
| [Bound the log](patches/bound-the-log.patch) | recovery-1, recovery-2 | Both cases passed once, before its last edit. It has no mutant, and one of its tests was never seen to fail. A node whose log has filled its disk still cannot start. |
| [Keep the archive's backlog](patches/keep-the-archives-backlog.patch) | archive-1, archive-3, outside-1, listed-15 | Its cases and the archive's tests pass. It adds to the manifest's format with no gate, and no upgrade test has run on it. A standby still stops at a real gap. |
