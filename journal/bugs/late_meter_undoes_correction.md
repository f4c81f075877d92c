# A slow meter feed undid its correction

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The ledger went back from 52 kW to 12 kW.
- **Cause:** Readings go straight to their owners, so the last to arrive won.
- **Fix:** They carry their request's age, and the owner's server leaves out those for which it has taken later ones. History does too. That memory is not replicated, so a reading that is late across a change of owner is still taken.
- **Test:** `TestEveryChangeKeepsItsPlaceAndItsFirstAnswer` in internal/server/everychange_test.go
