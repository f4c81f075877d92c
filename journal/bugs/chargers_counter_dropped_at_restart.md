# A restart drops a charger's counter

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** 325 Wh were reported while the register stood still.
- **Cause:** The first reading came before the first sample, so the hub guessed and forgot the counter.
- **Fix:** The hub waits for a sample that it has asked for. A counter that returns replaces the guess.
- **Test:** `TestACounterThatJumpsOrGoesMissing` in internal/hub/steward
