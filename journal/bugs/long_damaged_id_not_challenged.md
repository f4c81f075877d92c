# A long id without its leading zero was added as a new home
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The real home stayed without its medical flag.
- **Cause:** The index kept one row for all long ids that begin alike.
- **Fix:** Ids are indexed by their plain form too, which no likeness displaces.
- **Test:** `TestARowThatWouldDoHarmInSilenceIsChallenged` in internal/state/control/misread_test.go
