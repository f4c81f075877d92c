# A flicker in a recovery makes a new peak

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** A power cut of one minute after a cut took 840 homes to 128% of their twins' peak, against 103% without it. Their thermostats kept their call for heat through it, which the simulator's did not.
- **Cause:** Thermostats are taken to come back at rest until they show otherwise, and held ones cannot show it. So the forecast had a surge an hour later, of 2,400 kW against 1,810. That lifted the feeder's ceiling, and the recovery filled it.
- **Fix:** Until 30 thermostats of a section, or a fifth, have shown their kind, each has a second twin that keeps its call. From the first cut on, only load that both twins draw counts towards the feeder's ceiling, a transformer's usual peak, or the peak that has passed. The same trial reaches 103%.
- **Cost:** Where thermostats do come back at rest, and have not shown it, a recovery no longer uses the room under their surge: 85% of that peak in a test, against 97%.
- **What is left:** Before a cut, the forecast surge still lifts the ceiling. With that taken away too, a street stayed cold after an outage of 30 minutes, and drew 50 kW in its cut where the test allows 36.
  Format 5 does not save the second twin. A new owner makes it again within 90 minutes of the flicker, and after that goes by the first alone.
- **Test:** `TestAFlickerInARecoveryMakesNoNewPeak` in internal/verify/sim/virtual, and `TestAFlickerOfHeldThermostatsRaisesNoPeak` in internal/decide/forecast
