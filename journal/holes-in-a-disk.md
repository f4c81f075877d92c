# A disk can lose its middle

The gate repairs a disk that has lost its latest writes. I assumed that checksums would turn every other kind of damage into an error, and wrote a test that flips one byte in each of a stopped server's files to confirm it.

They did not. Pebble takes a bad record in its manifest for the end of the manifest. It then forgets the tables listed after that, and still replays the newer write-ahead logs.
The server opened with no identity, asked to join as a new one, and only then tripped over a gap in a Raft log. Had the lost table held only rows of the record, and log that was since truncated, nothing would have noticed, and that server would have passed the hole on in its snapshots.

| Option | Why not |
|---|---|
| Read the manifest strictly before opening | A torn last record after a power cut is normal, and looks the same as a damaged one |
| Keep a checksum of all rows | Reads the whole record at every start |
| Number every batch, and keep the numbers | A key for every sync, without end |

## Marks, in the first release

A numbered mark went among the writes every 64 KiB, each batch said how many came before it, and start-up counted them and cleared all but the last 8,192. That is about 16,000 tiny keys for each GB written since the last start.

`TestAHoleInHistoryIsDamage` flips every seventh byte of a small manifest. Eight of those flips made a hole that Pebble opened without complaint, and the marks refused all eight; no flip left later rows standing without the earlier ones.
The marks find a lost table only if it holds a mark. A table made of a single batch larger than half a memory table might not, nor one of under 64 KiB written between a flush and a restart.

At first start-up cleared every mark, and the test on a whole server failed about one run in four. Opening turns the last run's write-ahead log into a table, and the new manifest can lose that table while this run's log,
with its own marks whole, is replayed. The server then had Raft state and no identity, and joined as a new member on top of it. `TestAHoleJustBeforeARestartIsDamage` shows the hole every time.

## A chain

The small table was a real way to lose data. With six rows of five bytes, each flushed, a flipped byte in the manifest left the marks satisfied and the rows `abcef`.
With three rows the same test had passed, I believe because Pebble keeps old write-ahead logs for reuse and replays them when the manifest forgets that they are old.

| Option | Why not |
|---|---|
| A mark whenever Pebble starts a write-ahead log | The batch that fills one log is in the next before the mark is, and may be the last before a stop |
| Count batches with a merge operator | Its name is stored in the database, and the released program would have to agree |
| A key for every batch, pruned by age | Must outlast 256 MB of logs, which can be millions of keys to count at start |

I had rejected a key for every batch because the keys never end. But they need not stay: each batch writes link n and deletes link n-1. An unbroken prefix leaves one link.
A hole swallows a deletion, and so leaves two, whatever its size and however old it is. An anchor in the first batch covers a hole at the very start.
The same test now meets 67 holes and refuses them all. The marks are still checked on data from the first release, whose history has no chain.

The price is that batches enter the log under one lock, and a sync became a separate empty write outside it. I expected that to slow bursts.
`BenchmarkBurst`, alternately on three cores of a busy machine, gave medians of 772 and 830 ms with the chain, and 875 and 1,009 ms with marks. That is within the noise.
