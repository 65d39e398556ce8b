# Expiry fell behind its writers

## How it showed

After ten minutes of `kestrel-expiring` at 289,000 tx/s, the oldest sweep was 106 s old. It is normally under 30.

## Cause

- A sweep hurried by its age alone, and only from its twelfth second on, unless the last one had overrun. So sweeps had to overrun to keep up.
- Its further lanes shared the same few time slices in each turn.
- It counted as behind only if its batches had 256 rows, which those of rows over 1 kB never have. And it measured the writers in log records, so it stopped hurrying at four rows for each.

## Fix

A sweep has a schedule: as many rows as the last one found, evenly over 12 s. Each half second of lateness halves its rests, then doubles its lanes, and each further lane brings a slice. The writers are measured in the table's rows.
What may be deleted is decided as before.

Flat out for 105 s with `-Dkeep=20`, the lag at every 15 s was 12, 19, 27, 33, 32, 29 and 21 s. Sweeps deleted up to 476,000 rows a second. That is one run, and **the ten minutes were not repeated.**
[With `production`](../production-measured.md#a-schedule-for-sweeps) the two were run in turn.

A lane still has one batch under way. So a shard with few partitions, or writers who do nothing but load in bulk, may yet outrun it; that was not measured.

## Test

`a_late_sweep_hurries_for_a_bulk_writer_of_wide_rows_and_deletes_each_row_once`, and those of `expiry/pace.rs`.

## What it costs

Payments now pay for all their rows. They ran at 323,000 a second before the first deletes, and at 252,000 to 274,000 while sweeps caught up. A row with no index takes about 10 µs of the shards' time.
