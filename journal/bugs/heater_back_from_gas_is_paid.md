# Homes that burnt gas through a cut were paid for it

- **Status:** fixed
- **Found by:** the review of 1dd69348. It came from d70c1ed5
- **How it showed:** Dual-fuel homes were named `not_heating` in a recovery, and went back to their heat pumps 15 minutes later. All 19 were paid, 31 kWh in all.
- **Cause:** A heater that had stopped, and whose room warmed before it drew, was taken to have late figures. The 35 minutes allowed for that ran from the finding, and began again at a failover.
- **Fix:** The room is no longer asked. The 35 minutes run from the end of its first hold, which is when late figures would be due. Such a heater is then [not measured](../paying-by-evidence.md), so a house meter decides its pay, and a transformer's meter that has borne its figures out keeps its row void. With a coarse sensor and no house meter nothing tells the two apart, so its row is held for `dual_fuel`.
- **Cost:** A heater with late figures that was idle before the cut waits for that ruling too. That was 5 to 7 kWh of about 50.
- **Test:** `TestAHeaterThatComesBackFromGasIsNotCleared` in internal/decide/forecast, and `TestAHeaterThatMayHaveComeBackFromGasIsHeld` in internal/decide/settle
