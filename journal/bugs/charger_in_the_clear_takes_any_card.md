# A charger's password is sent in the clear, and any card is accepted

- **Status:** open
- **Found by:** the review of 046e874a
- **How it showed:** Pairing printed a `ws` address unless the hub had been given a certificate, and Authorize always answers Accepted.
- **Cause:** The hub had no certificate of its own, and knows no cards.
- **Fix:** The password's half is mended. Pairing makes an authority, and prints a `wss` address. The same port still serves `ws`, for chargers that are paired already or take no certificate. Cards remain open. A charger that is set to need no card sends a tag of its maker's choosing, which looks like a stranger's, so refusing unknown tags by default would leave cars uncharged. Trusting only the first would refuse a household's second. Going by the charger's own list of cards would trust one that an earlier central system left there. The manual of 046e874a says that every card is accepted, so any of these could lock out a household that follows it.
- **Test:** `TestAChargerIsPairedByWSSAndAnOlderOneStillConnects` in internal/hub. `TestAnyCardIsAccepted` in internal/hub/ocpp shows what remains
