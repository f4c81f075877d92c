# A server that was cut off denied a confirmed freeze

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its status had `frozen: false`.
- **Cause:** The status fell back on the server's own replica, and did not say so.
- **Fix:** The freeze is marked `unknown`, and the client asks the other servers. The last value heard stays beside the mark, since a program that knows of no mark would read an absent one as not frozen.
- **Test:** `TestAServerThatIsCutOffSaysWhatItCannotKnow` in internal/server/retries_test.go
