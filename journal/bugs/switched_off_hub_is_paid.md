# A hub that is shut down for a cut is paid

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The home was said to have drawn nothing, and got as much as held neighbours.
- **Cause:** The hub counted no gap after a reboot. Settlement also put a gap's energy where the plan allowed it.
- **Fix:** The hub counts the time that it was shut down, and reports as soon as it knows that. Settlement follows no plan for a device that was free when last heard, until its hub's restart. A hub that held its device offline and then restarted is paid less for that.
- **Test:** `TestAResidentKeepsTheirHeat` in internal/hub/steward, and `TestADeviceThatNoHubHeldEarnsNothing` in internal/decide/settle
