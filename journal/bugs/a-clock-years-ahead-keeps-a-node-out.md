# A clock that is years ahead keeps a node out of its cluster

**How it showed.** The fault rig's `wild-clock` set one node's clock 300 years ahead and restarted it, with `--certs`. Its peers logged
`CertificateExpired`, and the cluster was not whole again in 90 s. Release 0.3 passes, since its certificates never expire.

**Cause.** Certificates had just been given a lifetime of two years, and a node judged its peers' by its own clock. A clock that is
behind had been allowed for, and one that is ahead had not. If a bad time server set all clocks ahead, no broken link could be made again.

**Options.**

- Ignore expiry between nodes. A leaked key would then be good for ever again.
- Judge by the cluster's time. A node learns that only over the links that it cannot make.
- Judge a peer as of the end of the node's own certificate, at the latest. This was chosen; the others were not built.

**Fix.** `PlausibleClock` in `crates/server/src/certs/mod.rs` stops at that time.

**Test.** `a_node_whose_clock_is_decades_wrong_reaches_its_peers` and the rig's plan `tls` both fail without it.
`a_certificate_that_was_replaced_is_refused_once_it_has_expired` guards the other side.

**What it costs.** Nodes that are never renewed go on accepting their own expired certificate from each other, and so from whoever has stolen its key.
They warn every hour, and clients and the operator's commands still refuse it. During a renewal, a renewed node whose clock is years ahead refuses those that are not yet renewed.

**A second fix,** for listed-46, from a review of the documents. The clock now goes on past that end as far as the median of the members' clocks, which nodes already compare for expiry.
`the_nodes_own_certificate_lets_nobody_in_once_most_clocks_say_that_it_has_expired` tests it. The cost is that no link can be made again in a cluster that was not renewed, or while most of its clocks are years ahead.

**A third fix.** A node that had never compared three clocks, as in a cluster of one or two or on a standby, still accepted its own expired certificate. It now believes its own clock up to ten years past that end.
`a_node_that_has_only_its_own_clock_refuses_its_own_expired_certificate` tests it. The cost is that a node which starts with its clock wrongly in those years cannot join until that is put right.
No certificate can be revoked but by retiring its authority.
