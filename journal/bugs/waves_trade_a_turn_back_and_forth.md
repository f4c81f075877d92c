# Two neighbours were each sent 60 plans while a restart slot waited
- **Status:** fixed
- **Found by:** random mixes of changes in a freeze, on the owner's test rig
- **How it showed:** After releases and a cancel, each wave gave one of two homes a turn and took it from the other.
- **Cause:** Neighbours made room for a slot ten minutes ahead, even where that was later than any that the home would try. And turns were given again in those minutes, since room was kept only up to its old slot.
- **Fix:** They make room for a slot that it will try, and that room is kept.
- **Test:** `TestWavesComeToRestWhileARestartSlotWaits` in internal/decide/owner/unattended_test.go
