# An empty secret file kept the old secret

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** `notices --secret-file` said that the new file signed posts.
- **Cause:** To a server, an empty secret means the old one.
- **Fix:** An empty file is refused, for single sign-on's secret too.
- **Test:** `TestAnEmptyFileIsNoSecret` in internal/operate/cli
