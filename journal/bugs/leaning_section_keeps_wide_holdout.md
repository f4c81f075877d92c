# A section that leaned as far as it could kept a wide holdout

- **Status:** fixed
- **Found by:** its test, once a change to steering had moved a section's reach by 1%
- **How it showed:** One feeder lost 70% of its homes. The other was steered to twice its part, and kept a tenth of its homes out of the cut.
- **Cause:** What a section must give was taken as its promise and its make-up, 600 kW. Its lean called for about 640. It could give 601 with the holdout out.
- **Fix:** While a section makes up for others, its lean counts too.
- **Cost:** Such an event loses its wide holdout a little sooner.
- **Test:** `TestAFeederThatLosesItsHomesGetsTheRoomOfAWideHoldoutBack` in internal/verify/sim/virtual
