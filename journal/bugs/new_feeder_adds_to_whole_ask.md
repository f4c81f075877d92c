# A feeder that is enrolled during an event is cut on top of an ask that is already whole
- **Status:** open (an event now lists late promises, but only up to its ask)
- **Found by:** a test, beside extension_beside_freeze_told_nothing
- **How it showed:** An event was admitted its whole ask from three feeders. A fourth was imported, and promised its homes' share too. The event lists only the ask.
- **Cause:** An order asks so much of each home, and a section cannot tell that the ask is met without it.
- **Fix:** None yet. The order could say so, but sections that take in homes from a move must still plan for them.
- **Test:** `TestANewFeederStillPromisesBeyondAnAskThatIsWhole` in internal/state/control, expected to fail
