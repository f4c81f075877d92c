# A call just after a flicker passes a transformer's limit

- **Status:** open
- **Found by:** [putting back a check](../checks-put-back.md) that left out streets whose protection had ended
- **How it showed:** A protected street had a flicker, and its order ended two minutes later. Two minutes after that, a cut was called for two hours on. Before the cut the load reached 62.4 kW on a limit of 62. Until [such calls were taken](flicker_refuses_emergency_cut.md), it got nothing, and the load reached 46.9 kW.
- **Cause:** Not traced. The time is that of preheating.
- **Fix:** None was tried.
- **Test:** One case of `TestACutThatIsCalledInAPickupIsPromisedAndMade` in internal/decide/owner is expected to fail
