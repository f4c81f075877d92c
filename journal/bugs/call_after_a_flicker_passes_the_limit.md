# A call just after a flicker passes a transformer's limit

- **Status:** open
- **Found by:** [putting back a check](../checks-put-back.md) that left out streets whose protection had ended
- **How it showed:** A protected street had a flicker, and its order ended two minutes later. Two minutes after that, a cut was called for two hours on. Before the cut the load reached 62.4 kW on a limit of 62. Until [such calls were taken](flicker_refuses_emergency_cut.md), it got nothing, and the load reached 46.9 kW.
- **Cause:** The flicker put 15 free thermostats in step, which took the street to 61 kW. Five homes were still held, and one got a turn on top. That comes about in two ways.
  The free ones stop together part of the way through a step, whose mean then shows room. Or an early round grants a turn of ten minutes, and later ones foresee the overload but find it too small to replan for.
- **Fix:** Not made. Two changes were tried on that street. In `setRoom`, a turn before a cut also had to fit under the limit beside what free devices drew in the step before. In `noteOverload`, a turn that would pass the limit within the hour, before a cut, always brought a replan.
  Before the cut, none of 36 variants then passed the limit, against 4 of 18 without them. One reached 63.6 kW after the call's cut had begun. They change all preheating, and have not been run through the scenarios.
- **Test:** One case of `TestACutThatIsCalledInAPickupIsPromisedAndMade` in internal/decide/owner is expected to fail
