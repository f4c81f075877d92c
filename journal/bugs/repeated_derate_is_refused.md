# The repeat of a confirmed derating got 409

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The advice to choose a new id would have applied its percentage twice.
- **Cause:** The repeat's first try is not confirmed, and that was part of the fingerprint.
- **Fix:** A request is the same whether or not it is confirmed. So are the settings.
- **Test:** `TestARequestIsTheSameOnceItIsConfirmed` in internal/state/control/requests_test.go
