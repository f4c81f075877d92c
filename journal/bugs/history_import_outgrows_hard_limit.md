# A large history killed servers that had 1 GiB of memory

- **Status:** fixed
- **Found by:** a rerun of the older scripts at a9992758
- **How it showed:** The older script `history_import_kills` lost two servers of three to an import of 835 MiB, in two runs of two. It held at 46ec69a.
- **Cause:** Nothing told the collector of the process's hard limit, so the heap could double. Which change used up the margin was not traced.
- **Fix:** A server keeps its heap to three fifths of its cgroup's limit or its limit on data, unless `GOMEMLIMIT` is set. Near that it spends more time collecting. The script then held, in one run, with a peak of 672 MiB.
- **Test:** `TestTheHeapIsKeptWellUnderAHardLimit` in internal/cluster/server checks only the choice of the limit
