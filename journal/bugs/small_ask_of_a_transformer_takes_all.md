# A small ask of a named transformer takes all of its homes

- **Status:** fixed
- **Found by:** the seeded test of mixed events
- **How it showed:** An ask of 3 kW warmed and held 30 homes, which gave 30 kW.
- **Cause:** Its promise had to cover a whole swing of their thermostats, which was twice the ask, so no lighter plans would do.
- **Fix:** Lighter plans keep a margin of at most a quarter of their aim. The most that can be promised still allows for the whole swing.
- **Test:** `TestASmallAskOfOneTransformerTakesFewOfItsHomes` in internal/decide/owner
