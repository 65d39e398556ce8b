# Unfinished fixes

There are none.
