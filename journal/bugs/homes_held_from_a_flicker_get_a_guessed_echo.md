# Homes that are held from a flicker until a cut have a guessed baseline

- **Status:** open
- **Found by:** [the study of the echo](../the-echo-from-the-home-itself.md#what-is-left)
- **How it shows:** Their baselines, and so their pay, are wrong if their thermostats came back in another way than was guessed. When [every home's was guessed](flicker_hours_before_cut_skews_pay.md), 49 kW was paid for 79 given. It has not been measured for held homes alone.
- **Cause:** A held thermostat does not show how it comes back from a power cut. It is taken to do as its neighbours did, or else to come back at rest.
- **Fix:** None. Only homes that are left out of the cut, or meters, could show it.
- **Test:** None has been written.
