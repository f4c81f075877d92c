# A history that was cut short by a wrong rating is not wholly mended by importing it again

- **Status:** open in part
- **Found by:** an outside check of dc26bbc
- **How it showed:** Pumps of 3 kW were enrolled as 1.2. After the rating was corrected and the week imported again, the forecast was 252 kW for a true 201, and firm kW 0 for 21. It is now 217 and 19.
- **Cause:** Hours above twice the rating are dropped, and the second import only added those. The cause of what is left was not traced.
- **Fix:** Each device keeps a checksum of what taught it on each day, and is learned afresh from a file of 48 hours or more that differs. The checksum includes the rating.
- **Test:** `TestAHouseIsLearnedAfreshFromAnyHistoryThatDiffersFromWhatTaughtIt` in internal/decide/forecast, and `knownbugs/run corrected_rating_keeps_wrong_house`, which is expected to fail
