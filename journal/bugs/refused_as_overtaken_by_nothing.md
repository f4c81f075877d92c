# A request was refused as overtaken by one that came before it

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A deposed leader answered 409 as its links mended.
- **Cause:** It believed its own index to be current.
- **Fix:** A conflict is declared only on the word of a leader that has committed an entry since the request arrived.
- **Test:** `TestOnlyAChangeThatIsSurelyLaterIsAConflict` in internal/state/control/requests_test.go
