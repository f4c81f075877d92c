# A raise or a confirmed extension took the kW of an extension that was being planned

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Homes with 116 kW were promised 233 by two extensions, and homes with 230 were promised 395 by an extension and a raise.
- **Cause:** A trial waited for the shards to hear of the earlier extension, and not for them to book it.
- **Fix:** A trial waits until its partition has booked every earlier change. A partition books a confirmed figure before an extension that takes what is left.
- **Cost:** A change waits for the one before it.
- **Test:** `TestNothingIsOfferedBesideAChangeThatHasYetToBeBooked` and `TestAConfirmedExtensionIsBookedBeforeOneThatTakesWhatIsLeft` in internal/decide/owner, and `TestRivals` in internal/verify/sim/cluster
