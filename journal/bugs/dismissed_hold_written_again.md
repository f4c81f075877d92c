# A hold that was dismissed while the bridge was down was written again

- **Status:** fixed
- **Found by:** the acceptance run, through a real bridge
- **How it showed:** The bridge started again and was sent a longer hold. It wrote that, and removed it 50 s later.
- **Cause:** Its first view of the thermostat came before it knew the time, so no override was noted from it. The write then rested on that view.
- **Fix:** No write rests on a view that shows a dismissal which has yet to be noted.
- **Test:** `TestNoHoldIsWrittenOverOneThatWasDismissedWhileTheBridgeWasDown` in internal/bridge/account
