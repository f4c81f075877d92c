# Habits were an hour out for some days after the clocks changed

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The second morning's warm-up was still foreseen at the old hour. So was the evening's other load, by 20 kW on one test's transformer. Batteries that begin to cover their homes at a set hour had that promised: 1.94 kW a home were admitted for 0.77.
- **Cause:** Habits were kept in UTC, and owners knew no time zone.
- **Fix:** Owners take the cluster's time zone, which operators already set. Habits and other load are kept by its clocks, counted from its winter time, so what was learned in winter keeps its meaning. Free heat stays in UTC, since the sun gives much of it. Inferring the change from setpoints was not built: it could only follow the first morning, and a first weekend looks the same. A cluster that is left in UTC is as before, and the dip from solar panels now lags instead.
- **Test:** `TestHabitsFollowTheClocksFromTheMorningThatTheyChange` in internal/decide/forecast, and `TestHabitsAreForeseenOnTheDayThatTheClocksChange` in internal/verify/sim/virtual
