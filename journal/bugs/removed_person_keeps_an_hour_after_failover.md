# After a failover in a review, a removed person kept their session for an hour

- **Status:** fixed
- **Found by:** the review of cbbc8270
- **How it showed:** The leader failed while the provider was out of reach. Someone who was removed there a minute later kept an hour's access, or all of `--session-hours`.
- **Cause:** A spent token and a removed person get the same answer from the provider, and [both were given the benefit of the doubt](failover_in_review_ends_sessions.md).
- **Fix:** Such a session has five minutes left, whatever `--session-hours` says. The provider has just answered, so a sound person can sign in again. See [the provider's last yes](../the-providers-last-yes.md).
- **Test:** `TestALeaderThatFailsWhileItAsksTheProviderEndsNoSoundSession` in internal/server
