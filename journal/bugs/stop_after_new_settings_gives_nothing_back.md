# A hub that is stopped as its settings change gives nothing back

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** Stopped during a slow `unpair`, it left its other devices held.
- **Cause:** It exited between the old settings and the new.
- **Fix:** Every way out gives back the devices that were to stay.
- **Test:** `TestAHubThatIsStoppedAsItUnpairsGivesAllBack` in internal/hub
