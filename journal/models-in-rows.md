# Models in rows

## The problem

A 14-hour night logged 99,600 bytes for each home, and each went to four followers. 71,500 were saved models, whole, every quarter hour, and 24,300 were settlement's totals, whole, every five minutes.
Every replica also held the last save in memory, 1.2 KB a home, and wrote it again in each checkpoint.

Reports are not logged, so a lost model takes days to learn again. Totals are pay. Neither may be lost.

## How much of a save is new

One feeder of 2,624 homes in northmere's night. Bytes and microseconds for each home, at five times of the night, on a busy machine.

| A save of 1,240 bytes, written with Zstandard | Bytes | µs |
|---|---|---|
| Alone | 670 | 7 to 17 |
| With the last hour's as its dictionary, default level | 670 | 7 to 17 |
| The same at the next level up | 100 to 198 | 8 to 35 |
| That, but against the evening's first save | 198 to 217 | 10 to 52 |
| That, but against the last quarter hour's | 90 to 118 | 11 to 36 |
| In pieces of 256 KiB, each against the same part of the last hour's, fastest level | 159 to 246 | 4 |
| **In pieces of 64 KiB** | **103 to 221** | **4 to 5** |

Two guesses were wrong. A dictionary of 3 MB does nothing at the usual levels, whose tables are too small to find anything in it.
And an hour's patch is hardly larger than a quarter hour's, since the same few floats change each time. So the number of saves is what counts.

Totals, of 71 to 144 bytes a home, make patches of 26 to 38.

## What was chosen

| Design | Verdict |
|---|---|
| Send saves round the log, have a majority sync them, and log only their names | Not built. It logs 1.7 KB less, but the same bytes reach the same disks. It is a second replication protocol, with its own repair for an empty server, and its own part in backups, salvage and forced gates. |
| Apply patches to rows | Apply cannot read rows. After a restart they are ahead of the state, so the base would be gone. |
| A difference that follows the messages' fields | Put off as a codec of our own, and [built later](#patches-by-field). |
| **Log patches, and store each as a row** | Snapshots, backups and salvage already carry rows. The state holds only the chain's number and length. A new owner applies at most 16. |

Lasting saves are hourly, and as before in a cut, and when history is imported, a home or a transformer moves, or the power fails.
A failover should not get models that are four times as stale for that. So each quarter hour the owner **lends** every server a patch against the last lasting save, which they keep in memory.
Nothing relies on a loan. It names its base, its checksums reject any other, and it is sent only after the totals of the same moment are committed.
It goes to all servers because any may win the election, and at 110 bytes a home that is cheaper than choosing.

Totals stay in the state, which applies their patches. They are saved every five minutes round a cut, and every quarter hour otherwise.

The last half hour of meter readings was logged every five minutes, so each went in six times. Now only new and corrected ones are, and the state keeps 75 minutes.

## What it came to

`go test ./internal/verify/sim/virtual -run - -bench 'Log$' -benchtime 1x`, in bytes a home:

| | Before | Hourly throughout | And every 15 minutes in a cut |
|---|---|---|---|
| Models | 71,500 | 1,724 | 3,246 |
| Totals and final figures | 24,300 | 2,837 | 2,884 |
| All else | 3,800 | 2,673 | 2,657 |
| All | 99,600 | 7,234 | 8,787 |

The first column is of 982751f3, whose planner differs.

**Hourly throughout was wrong.** Firm kW was the same on eight runs of `northmere` and `deep-cold`, so it looked free. But when every server was lost near the end of a cut, the new owner measured the last minutes again from models an hour old, and put them at 0.33 kW a home for a true 0.63.
`real-homes` failed `reported` on two seeds of four. With every save in a cut lasting, eight runs of it and `rough-night` give the figures that they gave before.

The target was 6,000. Leaving the totals out of routine saves after a cut would take off about 1,200, but an owner could then start from models that are newer than its totals, which nothing has tested.

## Patches by field

Zstandard spends about as much on finding its place again after each changed number as on the number. So a patch now pairs each field with the base's, and writes its change in a column of like changes, which is then compressed.
It needs no schema, and a checksum of the result rejects any other base. On one night's saves of 4,854 homes, with the import's, in bytes a home:

| | Before | After |
|---|---|---|
| Models, by field | 3,813 | 2,804 |
| Totals, by field | 2,820 | 1,962 |
| Bookings, compressed whole | 1,389 | 831 |
| Meter readings and past ledgers, compressed whole | 651 | 320 |

The benchmark above then gives **5,905**. Compressing each column by itself saved only 1 to 4% more.

It costs time. The first version decoded every field, and took 9 µs a home to apply a patch of models. A bit for each field, so that unchanged ones are copied, made that 4 µs, and the totals 6% larger.
Making one takes 9 µs, against 6 with Zstandard alone, all on a crowded machine. A new owner applies up to 16, so it now reads its sections side by side.

## Checks

These were made with the first kind of patch. In the seeded simulation, each new owner and each server at the end must be able to read every chain that its state names. 600 seeds each of ordinary faults, restores, forced gates and upgrades passed.
