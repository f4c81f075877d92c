# A session outlasts its person at the provider, and backups are unencrypted by default

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** A person who is removed at the sign-on provider keeps a session for up to 12 hours. A backup holds the cluster's keys, in the clear unless a key for it is set (K78).
- **Cause:** The provider is asked only at sign-in. No key for backups exists until an administrator gives one.
- **Fix:** None tried.
- **Test:** None
