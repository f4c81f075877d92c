# An offline hub undoes an override

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** With the internet down since the morning cut, a resident turned 19 °C back to 21 in the evening cut. The hub set it back each time.
- **Cause:** It picked the episode by a stored time, which stopped once a question for the time went unanswered.
- **Fix:** The hub keeps one time, which runs on the computer's timer.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward
