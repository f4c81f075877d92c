# Two devices of a later generation ignored every plan

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Forced releases of their homes were confirmed, and did nothing.
- **Cause:** It takes three devices to raise a shard, and fewer got nothing.
- **Fix:** Such a device's plan is taken back like any lost one, or it is fenced above its own version. Its versions go on from there.
- **Test:** `TestTwoDevicesOfALaterGenerationCanStillBeFreed` in internal/decide/owner
