# Second plans stall and chill

- **Status:** open
- **Found by:** an outside check of 772eb2a
- **How it showed:** See the first lines of its script.
- **Cause:** Not yet written up.
- **Fix:** None yet.
- **Test:** `knownbugs/run second_plans_stall_and_chill`, which is expected to fail
