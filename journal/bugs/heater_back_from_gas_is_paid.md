# Homes that burnt gas through a cut were paid for it

- **Status:** open in part. With a coarse sensor and no meter, a heater that comes back from gas within 35 minutes of its first turn looks like one with late figures, and gets its class's mean
- **Found by:** the review of 1dd69348. It came from d70c1ed5
- **How it showed:** Dual-fuel homes were named `not_heating` in a recovery, and went back to their heat pumps 15 minutes later. All 19 were paid, 31 kWh in all.
- **Cause:** A heater that had stopped, and whose room warmed before it drew, was taken to have late figures. The 35 minutes allowed for that ran from the finding, and began again at a failover.
- **Fix:** The room is no longer asked. The 35 minutes run from the end of its first hold, which is when late figures would be due. Such a heater is then [not measured](../paying-by-evidence.md), so a house meter decides its pay, and a transformer's meter that has borne its figures out keeps its row void.
- **Test:** `TestAHeaterThatComesBackFromGasIsNotCleared` in internal/decide/forecast
