# Real power cuts, with cold files and encryption

## The question

It was written down before any machine was borrowed. Cold files, the archive's backlog files and the encrypted log all change what is synced, and in which order.
A killed process keeps its page cache, so one machine cannot show a missing sync. Do the promises hold when six machines lose what they have not synced?
