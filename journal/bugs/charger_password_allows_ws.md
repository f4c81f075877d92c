# A charger with a password of its own could connect without TLS

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** `--charger-password-file` turned `--allow-ws` on, so the password crossed the home's network in the clear.
- **Cause:** Such chargers were taken to be older than OCPP's rules for TLS.
- **Fix:** Only `--allow-ws` allows it. Pairings that are stored stay as they are.
- **Cost:** Pairing such a charger for `ws` takes one more flag.
- **Test:** `TestAChargerWithAPasswordOfItsOwnMustUseWSSToo` in internal/hub
