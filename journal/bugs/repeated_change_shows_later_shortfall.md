# A repeated change is answered with a later shortfall

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A repeated shortening expected 7.2 kW, where its first answer had 16.0.
- **Cause:** The answer to an event's latest change was made with its present shortfall.
- **Fix:** Each revision keeps the shortfall that the event had when it was made.
- **Test:** `TestARepeatedChangeIsAnsweredWithoutALaterShortfall` in internal/state/control
