# Homes that were enrolled during an event were cut on top of an ask that was already whole
- **Status:** fixed
- **Found by:** a test, beside extension_beside_freeze_told_nothing
- **How it showed:** An event was admitted its whole ask from three feeders. A fourth was imported, and promised its homes' share too. Four times the homes on the same feeders made an extension promise 36 kW for an ask of 9.
- **Cause:** An order asks so much of each home, and a section could not tell that the ask was met without the new ones.
- **Fix:** The admitted order says how much the ask lacks, and a shard notes which homes it had at the call. Later ones add no more than that, unless they moved from another shard. Several feeders that grow may each add what was lacking.
- **Test:** `TestHomesThatAreEnrolledLaterAddNothingToAnAskThatIsWhole` and `TestANewFeederPromisesNoMoreThanTheAskLacks` in internal/state/control
