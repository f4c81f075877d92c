# An event falls short beside homes that it cannot hold

- **Status:** open. The shortfall is shown.
- **Found by:** the seeded test of mixed events, on [a few seeds in a thousand](../the-roll.md#the-mixed-test)
- **How it shows:** An event is promised a few kW, on a scope where a programme's limits keep most homes out of it. Those homes then catch up from another cut during this one, and it is reported as adding up to 46 kW. Seed 9400156 fails on its streets alone, with no shortfall, and may have another cause.
- **Cause:** Only the stories have been read, and not the plans. An event is measured on all of its scope, and its promise allows for the catching up that is foreseen at the call. On seed 9300024 a later cancel brings a recovery forward into its cut. On 9301024 a later amendment moves another cut, and on 9301584 a restore has lost the cuts that homes are recovering from.
- **Fix:** None was tried. Homes that are recovering have the room that they would have with no cut, whoever's scope they are in. Keeping them under their baseline there would hold them for an event that does not count them.
- **Test:** `TestAnEventBesideHomesThatItCannotHoldStillFallsShort` in internal/decide/owner, which requires the shortfall and expects the miss
