# A deep cut of one hour on a level load ended in a peak

- **Status:** fixed
- **Found by:** a drawn night
- **How it showed:** 400 homes, 70% with batteries, gave 1.5 kW each for an hour on a morning that was 2 °C colder than forecast. Eight hours later the feeder reached 110% and 112% of its no-event peak on two seeds of three. Five and twelve transformers of 80 had added overload, where chance gives one, and over 5% of homes were cold again. At ee2e7a83 those seeds reached 109% and 106%, with two and six transformers and no cold homes.
- **Cause:** Plans for a cut of one hour had to end within nine hours of it. The ceiling leaves 0.1 to 0.25 kW a home to repay with, so batteries are still short when their time is up, and then charge at full power. Homes that are still held lose their turns to that. The third seed preheated, which gives plans five hours more, and reached 100%.
- **Fix:** An hour's plans may last as long as those of two hours (`commitment.FreeBy`). Homes with room leave as soon as before. Three seeds now reach 99.1% on average, and 100.0% at most. Sizing by what batteries lack as they begin to leave had changed nothing, since the forecast at the call left room enough. Doubling every brief cut held homes for over six hours after one of 20 minutes, so it begins at half an hour.
- **Test:** `TestABriefCutOnALevelLoadMakesNoNewPeak` in internal/verify/sim/virtual
