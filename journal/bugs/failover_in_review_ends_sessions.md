# A failover during a review ends sound sessions

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** With a provider that rotates refresh tokens, the leader was killed or paused while it asked. All five operators were signed out.
- **Cause:** `reviewSession` notes an unanswered request only afterwards, so the next leader takes the spent token for a removal. This came with f5cafad7, whose own bug was worse.
- **Fix:** None was tried.
- **Test:** knownbugs/access/failover_in_review_ends_sessions.py, which is expected to fail
