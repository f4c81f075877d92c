# A pickup refuses tomorrow's call

- **Status:** fixed
- **Found by:** an independent trial
- **How it showed:** While pickup schedules ran, calls for 2 to 24 hours later got 0 kW.
- **Cause:** A device in a pickup was left out, whenever the cut began.
- **Fix:** It counts from when its pickup will have ended or been taken over, if that is 15 minutes before the cut. Where over a tenth of the devices wait so, the call is sized with no first plans, as a distant one is.
- **Cost:** Such a call has no plans at its admission. They follow from the next round on.
- **Test:** `TestACutThatIsCalledInAPickupIsPromisedAndMade` in internal/decide/owner
