# Late in a morning peak, the cut seemed to sink under its promise

- **Status:** fixed, in the outside check
- **Found by:** [the outside check](../checking-from-outside.md#on-the-final-code), with `-winter -seed 104`, in two runs of three
- **How it showed:** The third peak of a series was promised 900 kW. Its worst quarter hour, at its end, gave 764 and 782. The homes' load stayed level while that of their twins fell by a quarter.
- **Cause:** We blamed the servers' downtime and [misjudged devices](sparse_reports_are_misjudged.md), but it came again with neither. The check started its houses with the duty of -8 °C, on a night of -11.6. They are all alike, so they never lost that swing: in every region the twins' load rose and fell by 150 W a home, every 2.8 hours. Homes that had been through two cuts no longer had it, so nothing that they reported could show it.
- **Fix:** Houses start in the weather of their first hour. No check changed. In the one run since, that quarter hour gave 900 kW.
- **Cost:** None.
- **Test:** `TestAWintersHousesDoNotCycleInStep` in acceptance
