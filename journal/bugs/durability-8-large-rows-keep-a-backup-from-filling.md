# Large rows kept a new backup from ever filling

## How it showed

With 96 MB in rows of 8 MB and links of 200 Mbit/s, there was no second replica after 50 s and 2.1 GB.

## Cause

The window counted chunks, and a chunk was at least a row. All of it was sent again every 200 ms, and pings queued behind it. A slow enough link did the same with small rows.

## Fix

A large row goes in pieces. The window counts bytes, and holds what the link has lately carried in a heartbeat. A chunk is sent again only once a later ping has been answered.

At first a link still had to carry 32 kB within the failure timeout, or half a megabit a second. Chunks now start at 512 bytes and grow with the link. Smaller chunks alone did not do: an answer that came just after
a resend made the link seem fast, and the next chunk blocked it. A chunk is now timed from when it was first sent. The heartbeats themselves take about 20 kbit/s.

A replica that catches up by the log is [paced too](catching-up-blocks-a-slow-link.md).

## Test

`a_backup_is_rebuilt_whatever_the_size_of_its_rows_and_the_speed_of_the_link` and `so_it_is_over_a_tenth_of_a_megabit`, in which links carry a fixed number of bytes. The simulator's chunks are small, so most seeds now send rows in pieces.

## Cost

Since cluster version 3 a chunk may be a piece of a row, on the wire and in the receiver's log. The receiver checks each chunk before it applies it; not measured.
