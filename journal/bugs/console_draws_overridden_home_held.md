# The console drew an overridden home as held
- **Status:** fixed
- **Found by:** a test of work that was not released
- **How it showed:** Its lane on the transformer's page had the bars of its plan.
- **Cause:** The lane went by the plan alone.
- **Fix:** Bars begin where the override ends.
- **Test:** `TestHomesTransformersAndAlarmsInTheBrowser` in internal/operate/console
