# The report is about 0.1 kW a home low for heavy houses after sunset
- **Status:** open (traced, and not mended)
- **Found by:** the review of 83ba994
- **How it showed:** `all-inverters` is 0.099 off in mid-cut, and `all-strips` and `real-homes-cold` 0.12 and 0.11 in the first quarter hour.
- **Cause:** The baseline is the draw that would hold each house steady. With no event at all, inverters draw 80 W less than that while the sun goes and 80 W more an hour later. Single-speed units pass it by up to 300 W together as the sun sets. `inertia` models that lag only for a house with no walls and a heater that is on or off.
- **Fix:** None. Carrying the last half hour's residual into the cut would help the strips and has the wrong sign for the inverters. It needs a no-event run of each house with its walls and its controller.
- **Test:** `TestGuardsHoldInEveryKindOfScenario` with `-kinds`, in internal/verify/sim/virtual, where it is a known failure
