# The first offer just after another event depends on when it is asked for

- **Status:** open
- **Found by:** [the fix that steadies later offers](available_is_less_than_an_ask_gets.md), where it was 43 to 123 kW
- **How it shows:** On 100 homes, an hour that follows another event is first offered 32, 38, 40, 39, 41, 44, 49, 53, 49 or 48 kW, in ten minutes running. Part of that is a drift, as the homes' models are learned. A section then repeats its first depth for 15 minutes, while its simulation is within a fifth of the bound.
- **Cause:** The strain lies near its bound at every depth, so a few thermostats' phases decide where the search ends.
- **Tried:** Only what that fix lists.
- **Test:** `TestTheFirstOfferJustAfterAnotherEventIsStillChance` in internal/decide/owner, which is expected to fail
