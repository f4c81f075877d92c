# A session outlasted its person at the provider

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A person who was removed or demoted at the sign-on provider kept their session and its role for up to 12 hours (K78).
- **Cause:** The provider was asked only at sign-in.
- **Fix:** The control group's leader asks again every minute, with the session's refresh token. Where there is none, a session lasts an hour unless `--session-hours` is set. A provider that is down ends no session, since operators are needed in a storm.
  Asking at each use was rejected: two servers could spend one token, and a provider lets an idle one lapse.
  The costs are a request a minute for each session, and refresh tokens in the stored data. If the leader fails between spending a token and recording the next, that session [can no longer be reviewed](failover_in_review_ends_sessions.md).
- **Test:** `TestASessionEndsWhenTheProviderRemovesOrDemotesItsPerson` in internal/server
