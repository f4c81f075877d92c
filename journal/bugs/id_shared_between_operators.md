# One operator's request id swallowed another's change

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A second operator's freeze under the same id got 204, and nothing was frozen.
- **Cause:** An id was not tied to its sender.
- **Fix:** It is, and another operator gets 409.
- **Test:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server/everychange_test.go
