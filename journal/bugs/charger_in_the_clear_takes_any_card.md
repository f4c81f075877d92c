# A charger's password was sent in the clear, and any card was accepted

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Pairing printed a `ws` address unless the hub had been given a certificate, and Authorize always answered Accepted. Once pairing printed a `wss` address, a charger could still use `ws`, and nobody was told.
- **Cause:** The hub had no certificate of its own, never looked at how a charger came, and knew no cards.
- **Fix:** Pairing makes an authority. `ws` is refused unless the charger was paired for it, and always once it has used `wss`. A refusal cannot take back a password that has been sent, but it stops the charge and is noticed. `--charger-password-file` allows `ws` unless `--allow-ws=false` is given, since it is meant for chargers that are older than the standard's security rules.
  The first card that a charger is shown is the household's, and `cards` gives a list in its place. Earlier pairings keep accepting every card, as their manual said.
  Refusing every card until one is listed would leave a car uncharged at each charger that needs no card, since it sends a tag of its maker's choosing. Going by the charger's own list would trust one that an earlier central system left there. Trusting the first card was once turned down because it refuses a household's second. That is now told by `status`, and mended by one command.
  The hub also began a session after a cut for any car that was plugged in, which would have let a stranger in with no card. It now does so only for a car that was admitted.
- **Test:** `TestAChargerIsPairedForWSSAndTheFirstCard` and `TestAChargerThatMayUseWSDoesSoOnlyUntilItHasUsedWSS` in internal/hub, `TestOnlyTheHouseholdsCardsStartACharge` in internal/hub/ocpp, and `TestTheEndOfACutLetsInOnlyACarThatHadACard` in internal/hub/steward
