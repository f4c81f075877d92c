# A lost OpenADR answer blocked holds for a day

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The client returned after the holds had ended, and nobody was held in the next cut.
- **Cause:** An unanswered event was kept for a day, and gave no view meanwhile.
- **Fix:** An event is over at the latest end that its thermostat may have, answered or not.
- **Cost:** None.
- **Test:** `TestAnEventThatIsOverIsNotSentAndBlocksNothing` in internal/bridge/vtn
