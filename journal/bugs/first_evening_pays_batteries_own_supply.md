# On their first evening, batteries are paid for their own supply

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Batteries that cover their homes from 16:00 were enrolled at noon, and a cut was called at 13:40. It was reported as 0.83 kW a home for 0.46, and gave 62% of its promise.
- **Cause:** Only minutes with no plan could show that a battery covers its home. Preheating left none, so its baseline was the mean of past evenings, on which it had run out.
- **Fix:** A battery whose history supplies unevenly from hour to hour is taken to cover its home, until it is seen to supply something else for ten minutes.
- **Test:** `first-evening` in `TestReportsOfStreetsThatOnceMisledThem` and `TestPromisesOfStreetsThatOnceMisledThem`, in internal/verify/sim/virtual
