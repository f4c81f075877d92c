# A late answer promised minutes that had gone

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** On a fast clock, such calls delivered 52 and 69% in their worst quarter-hour.
- **Cause:** A promise counted from when its plans were made, but none leaves before the decision.
- **Fix:** It counts from the decision.
- **Test:** `TestALateAnswerPromisesNoMinuteThatPlansCannotReach` in internal/state/control
