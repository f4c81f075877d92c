# After a derating below their normal draw, homes came back in step
- **Status:** fixed, outside a freeze
- **Found by:** varying the derating tests of the owner's rig
- **How it showed:** With no freeze, a transformer with 20 identical homes is derated from 90 to 45 kW. Done 30, 70 or 110 minutes after the call, that gave quarter-hour peaks of 63, 68 and 68 kW, against 57 kW with no event.
- **Cause:** No turn fits there, so homes were let go for good, a few at a time. The last were two degrees down and ran for four hours, and in that time the first came back from their rest.
- **Fix:** A home that has been let go can be held again ([the journal](../holding-homes-again.md)). Those peaks are now 55 to 57 kW.
- **Test:** `TestAfterADeepDeratingHomesNeitherChillNorComeBackInStep` in internal/decide/owner
