# A stuck server went on exporting to a removed admin

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its disk hung, the removal was confirmed elsewhere, and the admin read all 80,000 homes.
- **Cause:** A stream asked only whether the server was in touch with a majority, and then its stale replica.
- **Fix:** A stream goes on only if the server has caught up with the control group in the last second. One now breaks off if there is no leader for three seconds.
- **Test:** `TestAStuckServerGoesOnWithNoExport` in internal/server/retries_test.go
