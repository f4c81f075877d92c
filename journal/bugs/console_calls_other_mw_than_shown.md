# The console called other MW than its dialog showed
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 0.606 MW was shown and 0.151 called after another call. A retry sent old figures.
- **Cause:** Nothing bound a request to its figure.
- **Fix:** Calls and extensions carry `shown_kw`, in retries too, and a retry gives its age. After a refusal the dialog asks again with new figures.
- **Test:** `TestOnlyWhatWasConfirmedIsDone` in internal/operate/console/confirmed_test.go
