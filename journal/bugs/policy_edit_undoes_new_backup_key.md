# An edit of the backup policy undid another admin's new key

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** Two admins ran `backup policy --recipient NEW` and `backup policy --keep 28` at once. Both succeeded, but the policy had the old key.
- **Cause:** The command read the policy and wrote all of it back, expecting no version. So did `sign-on` and `notices`, and `programme set` with `--request-id`.
- **Fix:** Each expects the version that it read, so the later of two gets a conflict and must be run again. A repeat still works, since its id is looked up before the version.
- **Test:** `TestAnEditExpectsTheVersionThatItRead` in internal/operate/cli; `TestAnEditCanBeRepeatedThoughItChangedTheVersion` in internal/server guards repeats
