# A disk can lose its middle

The gate repairs a disk that has lost its latest writes. I assumed that checksums would turn every other kind of damage into an error, and wrote a test that flips one byte in each of a stopped server's files to confirm it.

They did not. Pebble takes a bad record in its manifest for the end of the manifest. It then forgets the tables listed after that, and still replays the newer write-ahead logs.
The server opened with no identity, asked to join as a new one, and only then tripped over a gap in a Raft log. Had the lost table held only rows of the record, and log that was since truncated, nothing would have noticed, and that server would have passed the hole on in its snapshots.

| Option | Why not |
|---|---|
| Read the manifest strictly before opening | A torn last record after a power cut is normal, and looks the same as a damaged one |
| Keep a checksum of all rows | Reads the whole record at every start |
| Number every batch, and keep the numbers | A key for every sync, without end |

So a numbered mark goes among the writes every 64 KiB, each batch says how many came before it, and start-up counts them and clears all but the last 8,192. That is about 16,000 tiny keys for each GB written since the last start.

`TestAHoleInHistoryIsDamage` flips every seventh byte of a small manifest. Eight of those flips made a hole that Pebble opened without complaint, and the marks refused all eight; no flip left later rows standing without the earlier ones.
The marks find a lost table only if it holds a mark. A table made of a single batch larger than half a memory table might not, nor one of under 64 KiB written between a flush and a restart.

At first start-up cleared every mark, and the test on a whole server failed about one run in four. Opening turns the last run's write-ahead log into a table, and the new manifest can lose that table while this run's log,
with its own marks whole, is replayed. The server then had Raft state and no identity, and joined as a new member on top of it. `TestAHoleJustBeforeARestartIsDamage` shows the hole every time.
