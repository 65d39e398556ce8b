# Checks of the promises

Each run is held against [the list of 75 promises](promise-list.md), by someone who wrote none of the fixes.
