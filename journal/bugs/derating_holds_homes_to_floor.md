# A derating held the last homes to their floors

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** One had no heat in 323 of 330 minutes. After a first fix the coldest still fell to about 18.8 °C, with its floor at 18.5, and a derating during recovery took one to its floor.
- **Cause:** Homes were let go only with a wide margin, however cold the rest were. And those that had gone kept their room until they reached the top of their swing.
- **Fix:** A home that nears its floor may leave up to the ledger's ceiling, and warm homes are held again to make room for cold ones ([the journal](../holding-homes-again.md)). In six runs of the script the coldest fell to between 19.0 and 19.4 °C.
  A shortest run of 30 minutes took no home to its floor in 15 deratings, before or after.
- **Test:** `TestDeratingBelowTheNormalDrawTakesNoHomeToItsFloor` and `TestAfterADeepDeratingHomesNeitherChillNorComeBackInStep` in internal/decide/owner
