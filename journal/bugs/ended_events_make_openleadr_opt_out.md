# Repeating an ended event made OpenLEADR opt out of all

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** 16 residents who touched nothing were recorded as overriding.
- **Cause:** OpenLEADR fails on a modification that it has had and forgotten, which is one that ended or cancelled an event.
- **Fix:** An event that is over is not sent, and each repeat of a cancellation is a new modification.
- **Cost:** None.
- **Test:** `TestAnEventThatIsOverIsNotSentAndBlocksNothing` in internal/bridge/vtn
