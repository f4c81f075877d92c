# States in pieces

A checkpoint was one value: the state was encoded whole, copied into a wrapper, into a batch and into the write-ahead log. A snapshot or backup sent it as one frame, of at most 1 GiB.
The control state takes 55 MiB for 600,000 homes of one device each, and 551 MiB for 6,000,000. With more devices or a staged import it would pass the limit, and then no server could join and no backup be taken.
The batch also went through the one writer that every group's log shares.

Now a state machine gives its state in pieces of about 256 KiB, each a valid message. The applier stores them as rows, keyed by group, generation and number, and the core later stores a small checkpoint that names the generation.
A crash keeps a prefix of the writes, so the pieces need no sync of their own.

| Option | Why not |
|---|---|
| A row for each home or ledger, written as entries change it | Every `apply` would have to say what it touched, and one omission is a replica that differs after a restart. It would save rewriting what has not changed, which is the next step if checkpoints come to matter |
| An `io.Writer`, cut into rows by the store | The decoder would have to work on a stream. A piece that is a message needs no such thing |
| Store the state for a snapshot or backup in Pebble too | A backup would push every group's state through the memory tables at once, and stall the logs behind it. It goes to an unlinked file |

These were not built. The earlier design is 1bad0f5.

## Figures

`go test ./internal/cluster/migrate -run - -bench LargeControl -benchtime 1x`, with four threads on a busy 32-core machine, and the same steps on 1bad0f5. Memory is the rise in the peak resident size, uncollected garbage included.
The figures for 600,000 homes are medians of three, and those for 6,000,000 (`-homes`) are single runs.

| Step | 600,000, whole | In pieces | 6,000,000, whole | In pieces |
|---|---|---|---|---|
| Checkpoint | 0.57 s, 362 MiB | 0.20 s, 94 MiB | 7.1 s, 3,504 MiB | 1.5 s, 900 MiB |
| Send or back up | 0.67 s, 307 MiB | 0.16 s, 2 MiB | 8.7 s, 3,352 MiB | 1.1 s, 2 MiB |
| Receive | 0.52 s, 297 MiB | 0.13 s, 57 MiB | 4.0 s, 3,212 MiB | 1.0 s, 205 MiB |
| Restore, with the state itself | 0.74 s, 266 MiB | 1.33 s, 281 MiB | 6.4 s, 2,550 MiB | 11.5 s, 2,941 MiB |

The encoding and the rows changed too, and the state is 5% larger, so the columns differ by more than the pieces. A checkpoint's memory still grows with the state; in the profile at 600,000 it is Pebble's flushes that allocate.

Restoring is slower. A list's length is no longer known beforehand, so it is regrown as pieces come.

| Change, at 600,000 homes | Before | After |
|---|---|---|
| Double a list as it is read, where `append` adds a quarter | Restore 1.76 s, 398 MiB | 1.33 s, 317 MiB |
| Send pieces as frames of their own, and not as rows inside a message | Send 74 MiB | 2 MiB |
| Batches of 256 KiB, which Pebble reuses, and not of just over 1 MiB | Checkpoint 0.30 s, 193 MiB | 0.20 s, 94 MiB |

The first version was thought to use bounded memory because it held one piece at a time. The run at 6,000,000 showed otherwise, with 2,084 MiB for a checkpoint and 623 for sending: beside a large heap, garbage waits long for a collection.

## Backups

A backup pauses proposals for at most 2 s, and repeats rounds of barriers until no group has moved. It used to take images in the first round. With slower images the pause could run out, the groups move, and every round begin again.
Rounds now only compare positions until all stand still, and the next takes the images. How long that takes no longer matters to the cut.
