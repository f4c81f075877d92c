# A morning's rebound ran into the evening's event

- **Status:** fixed
- **Found by:** a trial of 982751f3 as a buyer would make it
- **How it showed:** A cut of 640 kWh had 968 of rebound: 269 in the evening's preheating, and 69 after its cut.
- **Cause:** An event claimed 12 hours of recovery, whatever came meanwhile.
- **Fix:** It claims preheating, and a later recovery, only as far as it is still owed.
- **Test:** `TestAMorningsReboundEndsBeforeTheEveningsPreheating` in internal/decide/settle
