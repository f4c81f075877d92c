# A time that is set back by mistake ends sessions

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** The time was set 13 hours back, and put right 20 s later. A session of 12 hours got 401.
- **Cause:** `redateSessions` shortens a session by whichever time a sweep has, and nothing lengthens it again.
- **Fix:** None was tried.
- **Test:** knownbugs/access/time_set_back_ends_sessions.py, which is expected to fail
