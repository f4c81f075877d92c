# After a derating, overridden homes raised `not_in_force`
- **Status:** fixed
- **Found by:** random mixes of changes in a freeze, on the owner's test rig
- **How it showed:** Homes whose residents had ended their plans were outstanding for as long as those plans had turns with no room.
- **Cause:** Nothing takes turns from an overridden home, and they were counted all the same.
- **Fix:** They are no longer outstanding. The ledger still charges them.
- **Test:** `TestOverriddenHomesTurnsAreNotOutstandingAfterADerating` in internal/decide/owner/unattended_test.go
