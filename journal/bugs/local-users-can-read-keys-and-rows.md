# Local users can read the archive's key and rows

**Found by** a tester of outside services, as two leads.

**How it showed.** By reading, the package installed `node.env`, the only place for `AWS_SECRET_ACCESS_KEY`, with mode 644. A node wrote files of that mode into a directory that existed already.

**Cause.** Only a directory that the node made itself was private.

**Fix.** The package installs the file with mode 600, and an upgrade closes an existing one to other users. A node adds other users to its umask.

**Test.** `packaging/test`, and `other_users_can_read_nothing_that_is_written_to_directories_which_existed` in `server/tests/access/leaks.rs`.

**Cost.** Whoever else reads an archive's directory needs its group. Files that are there already keep their modes.
