# A statement with its own request id was issued with no question

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** `statement issue --request-id` issued for good without `--yes`.
- **Cause:** Any id was taken for a repeat.
- **Fix:** It always makes the dry run, and asks unless that is refused, as it is for a repeat.
- **Test:** `TestAStatementWithItsOwnRequestIDIsAskedAbout` in internal/operate/cli
