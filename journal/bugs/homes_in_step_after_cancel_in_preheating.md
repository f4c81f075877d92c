# Hours after a cancel in preheating, homes run in step
- **Status:** open for version 1, and after long preheating. Otherwise it is fixed
- **Found by:** running cancels in preheating for five hours in the owner's test rig
- **How it showed:** Four to five hours after the cancel, with no home held any longer, 300 homes drew 515 kW over a quarter of an hour, against a peak of 451 with no event. On 18 feeders of 120 or 300 homes, the peak was 0 to 74% above that with no event, and highest after the longest preheating. The rig's houses are identical and its load is level, which is the worst case. It has not been looked for on real servers, or with mixed houses.
- **Cause:** It seems that the homes all reach the top of their swing within about two hours, and a whole cycle takes nearly four, so their next runs overlap. The reconciler fits only each home's first run under the ceiling.
- **Tried first:** Giving warm homes turns, with their ends spread out, cut one of those peaks from 326 to 219 kW, against 198 with no event. It raised two others, and [held homes](early_cancel_holds_homes_on_roomy_transformers.md) for 1.5 to 2.6 times as long, so it was not kept.
- **Fix:** [One planner](../one-planner.md) frees those that resume at once. They peak at 451, 468 and 501 kW after 25, 60 and 100 minutes of notice, against 451 with no event.
- **Test:** `TestCancelInPreheatingFreesResumingThermostatsAtOnceAndMakesNoPeak` in internal/decide/owner. For version 1, `TestHomesStillRunInStepHoursAfterACancelInPreheating` there is expected to fail
