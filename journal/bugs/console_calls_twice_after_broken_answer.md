# The console called a second event if the answer broke off after its headers

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** The dialog showed the failure as a refusal, and confirming again used a new request id: 40 kW for an ask of 20.
- **Cause:** Only a failure before the headers counted as no answer.
- **Fix:** A request reads its whole answer, and any failure in that is no answer.
- **Test:** `TestOnlyWhatWasConfirmedIsDone` in internal/operate/console/confirmed_test.go
