# The pickup after a second power cut was forecast far too high

- **Status:** fixed
- **Found by:** asking `rebound protect pickup` in each of two cuts an hour apart, on real servers
- **How it showed:** The first forecast was within 5% for its first hour. The second said 1,818 kW and then 2,235, where 1,294 and 1,831 were drawn.
- **Cause:** Each heater's restart took the place of its steady draw, in a baseline that still had it catching up from the first cut. So that counted twice.
- **Fix:** The restarts are added to a load with no catching up. In the test, a peak of 877 kW is forecast as 870, and was 1,066.
- **Test:** `TestWhatAFeederWillPickUpIsForeseen/a_second_cut` in internal/verify/sim/virtual
