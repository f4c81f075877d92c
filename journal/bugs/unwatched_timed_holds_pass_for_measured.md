# Timed holds that no owner watched passed for measured

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** After a restore over their cut, every row rested on `device`, and was confirmed.
- **Cause:** A row was marked as an estimate only in minutes that an owner watched.
- **Fix:** Any thermostat with timed holds that took a plan rests on an estimate.
- **Cost:** None.
- **Test:** `TestATimedHoldThatNoOwnerWatchedRestsOnAnEstimate` in internal/decide/settle
