# A derating took back no turn from homes that had moved in

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 67 kW on a limit of 54.
- **Cause:** Their plans came with no booking, and the ledger had no forecast.
- **Fix:** Plans that move in squeeze the transformer, whose forecast the owner renews as its homes change.
- **Test:** `TestDeratingTakesBackTurnsThatCameWithMovedHomes` in internal/decide/owner
