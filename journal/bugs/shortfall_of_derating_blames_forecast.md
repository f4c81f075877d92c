# A derating's shortfall was put down to the forecast

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Twelve minutes after a derating in mid-cut, the event's only cause was `forecast`.
- **Cause:** A section named what had changed only if its own simulation fell short. A shortfall that rested on the measured cut had no cause, and got `forecast`.
- **Fix:** Sections always say what has changed, and a measured shortfall is put down to that.
- **Test:** `TestAMeasuredShortfallIsPutDownToWhatHasChanged` in internal/decide/coordinator
