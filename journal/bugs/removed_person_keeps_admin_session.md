# A removed person kept a session under another spelling

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The provider had spelt her address in two cases, and one session stayed an admin's.
- **Cause:** Each spelling was a person.
- **Fix:** An address keeps the spelling that the record has.
- **Test:** `TestAPersonHasOneNameThatPassesForNoOther` in internal/operate/backend
