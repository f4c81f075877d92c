# A device that sent back a lost plan was charged no catching up

- **Status:** fixed
- **Found by:** `TestRestores`, on fresh seeds
- **How it showed:** Four seeds of 2,000 had a booking up to 584 W past a limit, all after two restores.
- **Cause:** The debt was added only if that very plan was in force. A device may have been held by one that has ended, or by an earlier one that was lost too.
- **Fix:** It is charged unless its plan has yet to begin and directly follows the last that is known.
- **Test:** `TestADeviceThatSendsBackALaterPlanMayStillOweForAnEarlierOne` in internal/decide/owner
