# A home’s story hid the plan that held it
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The plan was folded away as replaced, and no event was named as holding the home now.
- **Cause:** Only the plan that first took effect was kept, which may only have preheated.
- **Fix:** The plan that first held a device back is kept too, and the summary names the events of the plan that it holds.
- **Test:** `TestThePlanThatFirstHeldAHomeIsNotHidden` in internal/operate/story/plans_test.go, and `TestHomesTransformersAndAlarmsInTheBrowser`
