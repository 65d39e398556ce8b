# How rows are stored

## The problem

A wallet row is an 8-byte key and about 35 bytes of value, and may cost 80 bytes in all. Checkpoints,
copies and long reads need a pinned view in constant time. Ranges must work. And on the test machine
one dependent cache miss takes 233 ns with huge pages and 314 ns without (a pointer chase through
256 MB), so a lookup costs its misses and little else.

## The choice

A copy-on-write B+tree in safe Rust. A leaf is a single allocation of up to 4 KiB with its rows packed
inside. Searches compare short integer heads of the keys, kept side by side, and read a whole key
only on a tie.

- **Leaves have many sizes.** A fixed page is about 69% full after random inserts, which by arithmetic
  puts a wallet row at 74 bytes before branches, and higher just after a wave of splits. Repacking a
  leaf into the allocator's next size gives 59. It also makes a table with three rows in a partition
  cost a few hundred bytes, not a page.
- **A large value gets a leaf to itself**, so there are no overflow pages.
- **Appends** skip the search and leave full leaves behind, so loading an image needs no special code.

## Measurements

`crates/store/examples/measure.rs`: 4 million rows with 35-byte values, mimalloc, medians of five runs
on a busy shared machine. Times differ by a quarter between runs; bytes do not. Every lookup waits for
the one before, so these are latencies with a cold cache.

| Keys | Bytes a row | Insert | Get | Update | Remove | Scan |
|---|---|---|---|---|---|---|
| 8 bytes, ascending | 56 | 127 ns | 886 ns | 873 ns | 218 ns | 31 ns |
| 8 bytes, random | 59 | 1,025 ns | 849 ns | 912 ns | 941 ns | 32 ns |
| 16 bytes, random | 69 | 1,020 ns | 772 ns | 889 ns | 935 ns | 34 ns |
| `BTreeMap` of boxed slices, 8 ascending | 123 | 322 ns | 2,176 ns | | | |
| `BTreeMap` of boxed slices, 16 random | 117 | 2,348 ns | 2,677 ns | | | |

An image was made at 255 to 1,123 MB/s and applied at 182 to 502 MB/s. It is the same work each time,
so the spread is probably the virtual machine's cost of touching memory for the first time.

Variants, run side by side:

| Variant | Get, ascending | Get, 16 random | Insert, ascending | Insert, 16 random |
|---|---|---|---|---|
| First version | 998 ns | 969 ns | 172 ns | 1,099 ns |
| Load a node's slots and children before searching it (kept) | 778 ns | 816 ns | 212 ns | 1,146 ns |
| The same with 2 KiB leaves | 682 ns | 1,053 ns | 222 ns | 1,447 ns |

Early loading slowed appends, whose nodes are in the cache anyway. Letting appends skip the search
took them from 226 to 127 ns in a later comparison.

A wrong guess: that the first version's lookups, near a microsecond, were slow code. They are three
or four misses.

## Not done

Lookups of independent rows could overlap their misses, if callers asked for several at once.
