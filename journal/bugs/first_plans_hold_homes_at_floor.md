# First plans on tight transformers held homes to their floors

- **Status:** open in part. Homes stay off the floor, but the script's count of added overloads still fails in most runs.
- **Found by:** the review of 83ba994
- **How it showed:** With links lost after arming, 65 of 200 homes ran at the floor unbooked, and 8 of 10 transformers got added overload.
- **Cause:** Until a device answers, the ledger allows it its normal draw even while it is off, so first plans had too few turns for all. Nothing simulated what came of that, nor of the trimming that followed.
- **Fix:** Plans are simulated, and homes that would be chilled are left out (see ../recalls-and-floors.md). The script's call falls from 99 kW to about 26, and 0 to 2 homes reach the floor. But 2 or 3 transformers, where it allows 1, pass the highest no-event peak of any: the houses are all alike, so those that were freed together stay in step. Leaving out homes that end cold, and letting latecomers wait, did not settle that.
- **Test:** `TestFirstPlansAloneTakeNoHomeToItsFloor` in internal/decide/owner
