# A cancel in preheating made a new peak if the homes had a cut hours before

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** 90 homes had a cut at 16:00. Another, for 22:30, was cancelled at 21:00. They were all freed at once, and near midnight drew 125% of their no-event peak.
- **Cause:** The first event's order still counted as in charge of the transformers, though its recovery was all but over. So the preheated homes got no recovery of their own to take turns in.
- **Fix:** Where homes are leaving a cancelled event's preheating, a cut that is over does not count. In the test, 300 homes peak at 450 kW instead of 575, against 441 with no earlier cut. They now take turns for hours, as they do with none.
- **Test:** `TestAnEarlierCutDoesNotChangeHowPreheatedHomesLeave`
