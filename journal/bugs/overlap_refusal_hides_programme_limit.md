# A refusal for a programme's hours blames other events

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A call that overlapped another was told that the rest is promised to other events.
- **Cause:** That reason overwrote the programme's.
- **Fix:** The programme's reason stays.
- **Test:** `TestACallInsideAnotherNamesTheProgrammeThatRefusesIt` in internal/decide/owner
