# A delayed copy of a refused request made the change

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An extension got 409 in a freeze. Its copy, with the same id, came after the freeze and doubled the cut.
- **Cause:** An id was remembered only on success.
- **Fix:** A lasting refusal is remembered under the id, the sender and what was asked, so it binds exact copies. Refusals that a server works out, such as an import's, are committed for that purpose. Trying the same request again now needs a new id.
- **Test:** `TestARefusalBindsCopiesAndNoMendedRequest` in internal/state/control/requests_test.go, and `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server/everychange_test.go
