# A promise on protected transformers counted what protection withholds anyway

- **Status:** fixed
- **Found by:** the test of calls during pickups
- **How it showed:** A cut 40 minutes after a flicker on a protected street was promised 20 kW, and gave 16 more than protection alone. On 400 unlike houses it was worse, and needed no flicker.
- **Cause:** Offers and aims allowed only for a limit on a whole feeder, though pay allows for each transformer's too.
- **Fix:** A cut is promised on top of each protected transformer's excess over its limit, and is flat on top of that. It aims on top of protection's margin too.
  These are three seeds each, with 200 kW asked. What was given is the mean against the same night under protection alone.

  | | Before: promised; given | With the excess | And its margin in the aim |
  |---|---|---|---|
  | Transformers over their limits | 200; 165 to 178 | | 200; 190 to 212 |
  | 40 minutes after a flicker | 200; 127 to 157 | 200; 171 to 185 | 200; 205 to 210 |
  | 50 minutes after an hour's outage | 200; 83 to 101 | 12 to 27; 90 to 106 | 12 to 27; 90 to 106 |

  After the outage the worst quarter hour gives 36 to 44 kW, so the small promise is right. Taking the margin off the promise as well refused that call.
  With the cut flat against the load with no plans, the street of the first test was promised 11 kW and gave 19. It is now promised 18.
  In the echo, the last two quarter hours still give 166 to 189 kW of the 200, where they gave 51 to 96. The reduction report leaves out only the excess, so it is above what was given beyond protection: 254 to 329 kW, and 441 to 484 after the outage.
- **Test:** `TestAPromiseInAProtectedEchoComesOnTopOfProtection` in internal/decide/owner, and `TestAPromiseOnProtectedTransformersComesOnTopOfProtection` in internal/verify/sim/virtual
