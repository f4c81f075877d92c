# Single sign-on took names that pass for others

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** `Admin` signed in beside `admin`, and `biII` after `bill`.
- **Cause:** Only present operators' stored likenesses were compared.
- **Fix:** A new name is compared with every name in the record, as a new operator is.
- **Test:** `TestAPersonHasOneNameThatPassesForNoOther` in internal/operate/backend
