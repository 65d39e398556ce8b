# A late PUT cuts the archive

## How it showed

A tester of outside dependencies, outside-3: a restore had 0 of 1,000 rows.

## Cause

A write of a manifest that had failed took effect after later ones.

## Fix

A volume ends with the first manifest that took more than one try, so a late write has the same bytes as the last. The library's own retries are off, since they hide such tries. A 503 is a refusal, and does not count.

`If-Match` would not help on a store that ignores conditions, and rising names are a new format. Taking bases of what the archive has lost, alone, left a gap of 10 s.

## Tests and cost

`a_late_manifest_and_an_ignored_condition_cost_no_instant` and `random_faults_of_the_store_lose_no_payment`. Each such failure adds a manifest for readers to fetch.
