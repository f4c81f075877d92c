# A cancel began to hold an overridden home whose thermostat was reset unannounced
- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Three residents overrode, and their thermostats then lost their memory. After a cancel each was held off for 10 to 15 of the next 30 minutes, with hours of its override to go.
- **Cause:** Only an announced reset replaced the old plan with one that has no caps. Otherwise the reconciler trimmed the old plan, and relied on the device to remember the override.
- **Fix:** The finding that a device has forgotten its plan does the same, if its override has time to run. That finding takes a minute or so, and [a withdrawal can overtake it](withdrawal_overtakes_news_of_reset.md).
- **Test:** `TestACancelHoldsNoOverriddenHomeThatWasResetUnannounced` in internal/decide/owner
