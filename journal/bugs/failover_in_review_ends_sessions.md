# A failover during a review ends sound sessions

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** With a provider that rotates refresh tokens, the leader was killed or paused while it asked. All five operators were signed out.
- **Cause:** `reviewSession` notes an unanswered request only afterwards, so the next leader takes the spent token for a removal. This came with f5cafad7, whose own bug was worse.
- **Fix:** The leader records the request as unanswered before it sends it, unless the provider has shown that it does not replace tokens. A session whose token was spent goes on [for five minutes](removed_person_keeps_an_hour_after_failover.md). So does that of a person who really was removed just then. Each record names the one before it, so a paused leader undoes nothing. It costs a second log entry a minute for each session whose token rotates.
- **Test:** `TestALeaderThatFailsWhileItAsksTheProviderEndsNoSoundSession` in internal/server, and `TestALeaderThatWasPausedUndoesNoLaterReview` in internal/state/control
