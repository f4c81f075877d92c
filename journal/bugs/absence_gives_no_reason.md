# A home's story did not say why it was not in an event

- **Status:** fixed
- **Found by:** a lead in the review of 83ba994
- **How it showed:** `absent` said only that the home was given no plan, also for a medical home or one outside the scope.
- **Cause:** It looked only at the record and the event.
- **Fix:** It also names the scope, exclusion, opt-out or lack of a device. Those are today's facts, and are told in the present.
- **Test:** `TestAnAbsenceSaysWhatKeepsTheHomeOut` in internal/operate/story
