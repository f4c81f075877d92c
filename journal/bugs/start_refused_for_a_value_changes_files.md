# A start that is refused for damage inside a value has already changed files

- **Status:** open
- **Found by:** a test of the changes for speed, on the real programs
- **How it shows:** With a bad byte inside a `.blob` file, the server names the damage and stops, as it should. But files in `store/` have changed, which a refused start should not do. A missing file or a bad footer changes none.
- **Cause:** The check before opening reads only the chain of writes and the files' ends. Values are first read after the database has been opened for writing, which moves its write-ahead log into a table.
- **Fix:** None was tried. Reading the logs and saved states in that check would read them twice at every start. A salvage opens its copy in the same way, and would have to skip that.
- **Test:** `TestDamageInsideAValueIsStillFoundOnlyAfterFilesHaveChanged` in internal/cluster/replica/store, which is expected to fail
