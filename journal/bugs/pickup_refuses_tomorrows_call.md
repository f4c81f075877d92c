# A pickup refuses tomorrow's call

- **Status:** open in part: calls for four hours later or more are taken
- **Found by:** an independent trial
- **How it showed:** While pickup schedules ran, calls for 2 to 24 hours later got 0 kW.
- **Cause:** A device in a pickup was left out, whenever the cut began.
- **Fix:** It counts from when its pickup will have ended or been taken over, if that is 15 minutes before the cut. Where over a tenth of the devices wait so, the call is sized with no first plans, as a distant one is.
- **Cost:** Such a call has no plans at its admission. They follow from the next round on.
- **What is left:** Ten minutes after an outage of 30, a call for two hours later still gets nothing. The homes may truly have nothing to give by then, but that has not been shown.
- **Test:** `TestACutThatIsCalledInAPickupIsPromisedAndMade` in internal/decide/owner, and `TestACallForTwoHoursIntoAPickupIsStillOfferedNothing`, which is expected to fail
