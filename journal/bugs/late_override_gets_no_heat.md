# An override just before its plan's end gave no heat, if an extension crossed it

- **Status:** fixed
- **Found by:** `TestOrders`, in seed 9300157 at b440ec4
- **How it showed:** A resident overrode four minutes before the plan's end. The compressor never started, and the home was then held for the extension.
- **Cause:** The extension's plan was made before the dispatcher heard of the override, and arrived before the thermostat's next step. It held the home from the override's end, so a minimum run of five minutes no longer fitted. A compressor that was still resting met the same end.
- **Fix:** A heater declines a plan that comes within one rest and one run of its override's end and has a cap in that time. It does so only if its own plan ends with the override, so it is then free. The dispatcher plans for it again once the override is over. With the fix, the seed passes at b440ec4.
- **Cost:** Such a home gives nothing in the first minutes of the extension.
- **Test:** `TestAnOverrideJustBeforeItsPlansEndGivesHeatThoughANewerPlanCrossesIt` in device/care_test.go
