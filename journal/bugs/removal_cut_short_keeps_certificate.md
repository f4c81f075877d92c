# A removal that was cut short left the certificate good

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The removed server joined again with an empty store.
- **Cause:** Only the end of the request revoked it.
- **Fix:** The wish is recorded first, and the control group's leader sees it through.
- **Test:** `TestARemovalThatIsCutShortStillRevokes` in internal/server
