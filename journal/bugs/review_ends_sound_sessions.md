# Asking the provider again ended sound sessions

- **Status:** fixed
- **Found by:** the independent test of [the fix for sessions](session_outlasts_its_person.md)
- **How it showed:** Five of five operators were signed out by a provider that took 11 seconds to rotate a refresh token. So they were by one whose refreshed ID tokens had no groups.
- **Cause:** The refusal of a token that an unanswered request had spent was taken for a removal. Absent groups were taken for none.
- **Fix:** Neither proves anything, unless the provider is known to give groups when asked again. Such a session goes on as one that cannot be reviewed: for an hour, or to the end of `--session-hours` if that is set. So does that of a person who really was removed just then.
- **Test:** `TestASessionEndsWhenTheProviderRemovesOrDemotesItsPerson` in internal/server
