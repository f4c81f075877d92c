# Heaters stayed set aside after a rating that was far too low had been corrected
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Ratings went from 3 kW to 0.3 and back, and firm kW stayed at 0 for about a minute. In a test with four hours between, 21 of 40 heaters were still set aside half an hour later.
- **Cause:** Their true draws had been judged impossible, and they had then been taken to have stopped. Neither verdict knew of the rating that it rested on.
- **Fix:** A rating that more than doubles ends the doubts of a device whose figures were not believed. One that is truly faulty must then show it again.
- **Test:** `TestDoubtsThatCameOfAWrongRatingEndWithIt` in internal/decide/forecast
