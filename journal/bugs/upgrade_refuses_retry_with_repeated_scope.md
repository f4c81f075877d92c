# A call whose scope repeats a name got 409 when it was retried across an upgrade
- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** An earlier release took a call with the scope `["f0", "f0"]`. After the upgrade its retry was told to choose a new id.
- **Cause:** The API dropped repeated names before the call was compared with the first, which still had them.
- **Fix:** A call is compared as it was sent. Repeats are dropped when its event is made.
- **Test:** `TestACallThatRepeatsANameIsKnownAfterAnUpgrade` in internal/server, and `TestAnEventKeepsEachNameOfItsScopeOnce` in internal/state/control
