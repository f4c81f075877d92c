# Unseen time counts as a car's charge

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** After three hours with a dead hub, a paused car was said to need 18 kWh of 40.
- **Cause:** The guess that errs high for pay was also taken as energy given.
- **Fix:** A visit counts only what the car was seen to draw.
- **Test:** `TestACarIsChargedInTime` in internal/hub/steward
