# A large history killed servers that had 1 GiB of memory

- **Status:** fixed
- **Found by:** a rerun of the older scripts at a9992758
- **How it showed:** The older script `history_import_kills` lost two servers of three to an import of 835 MiB, in two runs of two. It held at 46ec69a.
- **Cause:** No change between those commits. In two more runs of each, both held, with a peak of data, against the limit of 1,024 MiB, of 993 and 1,018 MiB at 46ec69a and of 997 and 1,012 at a9992758.
  The files take 140 MB. Then a part of the history was unpacked and encoded for every shard at once, which no budget counted, and the live heap went from 170 to 270 MB. The collector, which knew of no hard limit, let that double.
  Parts were also sized by the first transformer alone, so after a short history one part could have 256 long ones.
- **Fix:** Parts are cut by what each history holds, and only two full ones are in hand at once. The peak of data was then 836 MiB with no limit on the heap and 883 with one, and the script held in two more runs, at 577 and 581 MiB resident (672 before).
  A server also keeps its heap to three fifths of its cgroup's limit or its limit on data, unless `GOMEMLIMIT` is set.
- **Cost:** A large import reaches two shards at a time, not all, so a slow shard delays others. The script's import took 54 and 57 s, against 56. One transformer's history is still made whole, however large.
- **Test:** `TestAHistoryIsHandedInWithBoundedMemory` in internal/operate/backend (63 MiB before, with a bound of 12), and `TestTheHeapIsKeptWellUnderAHardLimit` in internal/server
