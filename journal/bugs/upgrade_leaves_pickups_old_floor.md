# A floor that was tightened before an upgrade never reached a pickup

- **Status:** fixed
- **Found by:** a trial on real servers
- **How it showed:** Homes were held below their floor, with nothing outstanding.
- **Cause:** Format 6 rules out more, but the owner looked only at transformers that it had listed already.
- **Fix:** It looks at all of them when the level rises.
- **Test:** `TestAFloorThatWasTightenedBeforeAnUpgradeReachesAPickupAfterIt` in internal/decide/owner
