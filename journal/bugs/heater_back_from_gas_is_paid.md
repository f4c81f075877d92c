# Homes that burnt gas through a cut were paid for it

- **Status:** open in part. It is fixed for sensors finer than 0.2 °C. With a coarser one, a heater that comes back within 35 minutes of its room's first warming still passes for late figures
- **Found by:** the review of 1dd69348. It came from d70c1ed5
- **How it showed:** Dual-fuel homes were named `not_heating` in a recovery, and went back to their heat pumps 15 minutes later. All 19 were paid, 31 kWh in all.
- **Cause:** A heater that had stopped, and whose room warmed before it drew, was taken to have late figures. The 35 minutes allowed for that ran from the finding, and began again at a failover.
- **Fix:** They run from when the room first warmed in the lull, which is saved. A fine sensor gets no such benefit, since it shows a true lag at the next switch.
- **Test:** `TestAHeaterThatComesBackFromGasIsNotCleared` in internal/decide/forecast
