# A compressor started just before a cut was counted for a whole step of it
- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** A reassessment four to eight minutes before a cut that preheats, as after a restart or a derating, expected 3 of 59 kW and raised `event_short` for ten minutes. The homes gave 77 kW.
  Tracing it showed real losses too, in the planner's tests. An extension in those minutes gave 52 of 60 kW in the first quarter of an hour, and cancelling an overlapping event 25 of 30. Compressors that run for at least 15 minutes gave 43 of 60 with no change at all.
- **Cause:** New plans begin three minutes ahead, so the step before the cut was then five minutes or less. The simulation gave turns in it. Their shortest run outlasted it, so they had to run through the cut's first step, whatever its ceiling.
  The expectation showed that, and a round that had to replace plans sent it. Whether a thermostat takes its boost made no difference.
- **Fix:** A compressor gets no new turn whose shortest run would last until an order begins, as was already so before a shed (planner/allocate/bid.go). A home near its floor still does. It costs the others that one step of heat.
- **Test:** `TestAPromiseIsExpectedInEveryMinuteOfPreheating`, `TestAnExtensionJustBeforeACutTakesNothingFromItsStart` and `TestACancelJustBeforeAnOverlappingCutTakesNothingFromThat` in internal/decide/planner/shortestrun_test.go
