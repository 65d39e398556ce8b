# A binary array that starts at 0 was shifted to start at 1

## How it showed

Each subscript of such a parameter or COPY field gave its neighbour's element, though the documents say that the array is refused.

## Cause

A lower bound of 0 was accepted on purpose, for drivers that send it by mistake.

## Fix

It is refused with 0A000, as in text. An empty array may have any bound.

## Test

`a_binary_array_is_not_shifted_to_start_at_one` in `tests/sql.rs`.

## Cost

Drivers that send 0, such as pgjdbc 42.2.15, stopped working. That has [since been fixed](clients-old-jdbc-arrays-are-refused.md).
