# A history that was cut short by a wrong rating was not mended by importing it again

- **Status:** fixed
- **Found by:** an outside check of dc26bbc
- **How it showed:** Pumps of 3 kW were enrolled as 1.2. After the rating was corrected and the week imported again, the forecast was 252 kW for a true 201. With the houses learned afresh it was still 217.
- **Cause:** Hours above twice the rating are dropped, and the second import only added those. The first had also taught the zone its free heat, which no correction reached. A history in the wrong time zone left 6% of error in the same way.
- **Fix:** Each device keeps a checksum of what taught it, and is learned afresh from a file of 48 hours or more that differs. Each transformer keeps its part of the zone's free heat, which is then taken back. That adds about 0.7 KB to a transformer's save.
- **Test:** `TestAHouseIsLearnedAfreshFromAnyHistoryThatDiffersFromWhatTaughtIt` and `TestACorrectionTakesBackTheFreeHeatThatAHistoryShowed` in internal/decide/forecast
