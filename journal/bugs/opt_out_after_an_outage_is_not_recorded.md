# A late OpenADR opt-out was not recorded

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Five opt-outs came after their holds had ended, and got 200. The rows had 4 kWh for a true 2.2.
- **Cause:** An opt-out only dropped its event, and an override was inferred from that only before the end.
- **Fix:** The opt-out is stored with its own time, and is the override. Events are kept for a day after their ends.
- **Cost:** None.
- **Test:** `TestAnEventThatIsOverIsNotSentAndBlocksNothing` in internal/bridge/vtn
