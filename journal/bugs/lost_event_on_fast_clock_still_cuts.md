# An event that a forced gate lost still cut homes, if the clocks were ahead
- **Status:** fixed
- **Found by:** a review of 542fd40
- **How it showed:** A gate was forced on clocks an hour ahead, with links down, and only a shard had kept the event. After the correction 33 minutes of its cut stood, which nobody could see or cancel, and all 20 homes were held.
- **Cause:** The shard ended the cut once, at the first time that was trusted.
- **Fix:** The owner brings that end back to the present if it proves to lie ahead, as it does for a release. Waiting for witnesses would not do: the control group has no such event, so nothing makes the servers wary.
- **Test:** `TestAnEventThatAForcedGateLostCutsNobodyThoughTheClocksWereAhead` in internal/decide/owner
