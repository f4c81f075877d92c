# What the store writes, and what it keeps

**Problem.** At six million devices a server wrote 110 to 230 MB a second for 2 to 15 that came in, and compaction took about a core. In a run of 806cb21f each store grew from 2.4 GB to 10.5 in eight minutes. A steered night took 8 KB a home, where the manual said 970 bytes.

**Limit.** Each stored byte is written twice: to the write-ahead log, and once, compressed, by a flush. For the replay below that is about 5,500 MiB.

## What the bytes are

I recorded every batch of one server, with one full shard of `six-million`, through its import, protection, a call and its cancel. That is 210 MiB. This is what was left, compacted, in MB:

| | Raw | Before | Now |
|---|---|---|---|
| The record | 86 | 46.8 | 26.5 |
| Saved models, which come compressed | 21.6 | 21.6 | 21.7 |
| The kept log | 15.2 | 13.6 | 13.2 |
| Checkpoints | 22.6 | 9.9 | 7.1 |
| The control group's rows | 11.5 | 2.8 | 1.0 |

Times 125, that was 11.8 GB. So the growth was live data, and only the record goes on growing.

## Options

The batches were replayed as those of 16 shards, as fast as the store took them. Its write table, base level and files were an eighth of their size, to match. Bytes are what the process wrote. The machine was busy, so CPU times are rough. One figure means one run.

| | Written, MiB | Live files at the end, MiB | CPU, s |
|---|---|---|---|
| Before | 9,984, 9,862, 9,746 | 1,488, 1,483, 1,485 | 127, 121, 119 |
| Only: values of 32 KiB or more in blob files | 8,157 | 1,470 | 121 |
| Only: level 0 may have 2,000 files, for 500 | 9,565 | 1,637 | 125 |
| Only: blocks of 32 and 64 KiB for 4, and zstd below level 0 | 9,227 | 1,100 | 152 |
| The first two | 7,806 | 1,583 | 107 |
| **All three** | **7,060, 7,004, 7,101** | **1,223, 1,223, 1,108** | 122, 115, 122 |
| The first two, with values from 1 KiB, and blob files rewritten | 6,094 | 1,510 | 87 |

The last row writes least, and takes 30% less CPU. It lost on space, which ran out first. A booking's row is 5 to 12 KB, and repeats much of the transformer's last. In the tree the two are neighbours, and compress together. In a blob file they never meet.
It would also need blob files to be rewritten, since rows that stay for years lie among models that are dropped within hours. It differs by two constants in `separateValues`, so it has no copy in experiments/.

**The choice writes 29% less, keeps a fifth less, and takes the same CPU.** zstd spends what the blob files save.

A steered night of 3,090 homes, compacted, in bytes a home. About 1,400 of each are models.

| Blocks | 4 KiB, snappy | 32, snappy | 32, zstd 1 | **64, zstd 1** | 128, zstd 1 | 64, zstd 3 |
|---|---|---|---|---|---|---|
| | 7,730 | 5,720 | 4,700 | **4,520** | 4,480 | 4,330 |

So the night's record fell from 6.3 KB a home to 3.1, and no row changed.

## Wrong guesses

- **That the record needed a new encoding.** Acknowledgements and repeated accounts are two fifths of its raw values, and more with their keys. But once it is compressed, leaving acknowledgements out altogether would save 6 to 9% of the values, entries' names 9 to 14%, and accounts' names and nameplates 7 to 10%. Plans are 31 to 44%. No encoding was built.
- **That logs and checkpoints were the cost.** With all rows kept in the tree, models among them, compaction was still well over half of what it had been.
- **That Pebble's counters add up.** They count a flushed blob file as compacted too, which hid half of the gain until I read the process's own count.
- Doubling the depth of level 0 changed nothing, probably because its count of files came first.

## Damage in blob files

Pebble 2.1.7 treats them less carefully than its tables.

| What Pebble does | What the store does |
|---|---|
| Opens a database that lacks a blob file, or the end of one | Reads the footer of each before it opens for writing |
| Panics at a bad footer, or a file that has gone | Checks the footer itself whenever Pebble opens the file |
| Tells nobody of a bad block that a scan meets | Stops the server from the scan |
| Panics at a bad block as it rewrites a file | Never has it rewrite one |

Tests plant each kind of damage under a start, a scan and a compaction, and bad blocks under a salvage, a backup and a snapshot. Version 0.8 makes none of these checks, so the format rises only after the disk is marked with level 8.

## Costs, and what stands in the way

- A small read decompresses up to 64 KiB, where it took 4. Scanning the whole night took no longer. Single queries were not timed.
- A row of over 32 KiB that stays, such as a large transformer's booking, keeps the dropped models in its file, until a table refers to over 100 files.
- Writes are 1.3 times the limit. To write much less, fewer plans must be booked: the record is 86 of the 210 MiB.
