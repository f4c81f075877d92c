# A home's new account was not told of a booked event

- **Status:** fixed, from format level 6
- **Found by:** the independent test of 582dc6fa
- **How it showed:** The booking went to the old account. After an import, the cancel went to the new one, which had heard nothing.
- **Cause:** What had been told was kept by home, and a change of account did not clear it.
- **Fix:** An import notes the account that was told. That one is posted as free, and the new one is then booked. A receiver that refuses the old account does not hold up the new.
- **Test:** `TestWhenAHomeChangesHandsOneAccountIsFreedAndTheNextBooked` in internal/state/control
