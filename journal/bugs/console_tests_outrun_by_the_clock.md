# Four of the console's tests are outrun by the town's clock

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Each failed up to 3 runs of 13 on few cores.
- **Cause:** They needed a click to come before a simulated minute, which lasts 1.5 seconds or less: before a cut's end, a quote's lapse, the next minute, or every device's silence.
- **Fix:** What must be done by a time is done in virtual time, and the town then goes on slowly (`apitest.StartAfter`). A week is booked at real speed, and paid for in another test. A call is confirmed again if its dialog says that the figure has moved. A clock that tests could hold was not built, since every server and home derives its time from one origin in the log.
- **Test:** `TestAnEventsScreenTellsItsTrueState`, `TestAWeeksPeaksAreBookedAndResidentsTold`, `TestAPeakRunsFromBookingToPayment`, `TestAShorteningInAFreezeSaysWhenPlansEnd` and `TestOnlyWhatWasConfirmedIsDone` in internal/operate/console
