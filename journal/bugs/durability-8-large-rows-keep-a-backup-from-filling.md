# Large rows kept a new backup from ever filling

## How it showed

With 96 MB in rows of 8 MB and links of 200 Mbit/s, there was no second replica after 50 s and 2.1 GB.

## Cause

The window counted chunks, and a chunk was at least a row. All of it was sent again every 200 ms, and pings queued behind it. A slow enough link did the same with small rows.

## Fix

A large row goes in pieces. The window counts bytes, and holds what the link has lately carried in a heartbeat. A chunk is sent again only once a later ping has been answered.

**What is left.** A link must carry the two smallest chunks, 32 kB, within the failure timeout. That is about half a megabit a second.

## Test

`a_backup_is_rebuilt_whatever_the_size_of_its_rows_and_the_speed_of_the_link`, in which links carry a fixed number of bytes. The simulator's chunks are small, so most seeds now send rows in pieces.

## Cost

Since cluster version 3 a chunk may be a piece of a row, on the wire and in the receiver's log. The receiver checks each chunk before it applies it; not measured.
