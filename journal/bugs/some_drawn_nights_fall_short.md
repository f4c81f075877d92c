# Some drawn nights have a quarter hour well under their promise

- **Status:** open
- **Found by:** [tracing the drawn nights that fail](../which-promises-still-fail.md), and [the last check of version 0.8](../the-last-check.md)
- **How it shows:** Nine of the 80 recorded nights have a quarter hour under 90% of the promise. Larger nights 32026, 32012 and 31007 gave 72, 82 and 87% with version 0.8. Played again since, nights 32, 33 and 34 give 89, 82 and 81%, where 89, 70 and 80% are recorded.
- **Cause:** There are several, and the three larger nights were not traced.
  - Night 33 mixes timed holds with other devices. Its report is 0.2 to 0.3 kW a home high, and steering follows the report.
  - On nights 34, 41 and 42, a light ask is reported 0.05 to 0.11 high for half an hour.
  - On night 32, batteries that cover their own homes run out later than was forecast, and the cut gives 89%.
  - Timed holds cannot follow a target down. On night 22038 the other devices leaned against them for ten minutes too long, and gave 83%.
  - On 2 nights in 39, the heaters' forecast leaps by half early in the cut, and steering gives back a surplus that is not there.
- **Fix:** None for these. Taking each leap off the surprise helped two nights and harmed a third.
- **Test:** None of its own. Nights 32 to 34, 41 and 42 are among those that are compared with scenarios/nights.json.
