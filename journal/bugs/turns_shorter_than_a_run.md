# A compressor with a long minimum run got turns too short to start in

- **Status:** fixed
- **Found by:** a search for other turns that a heater cannot use
- **How it showed:** With `min_run_s` of 900 or more on a tight transformer, cold homes left up to three fifths of their turns' minutes unused. From 1,800 on they reached the floor in a freeze. Their caps were raised for nothing.
- **Cause:** The planner ended a turn after exactly the minimum run, which a device with any clock error cannot fit. Trimming and withdrawals took ten minutes to be enough for any device. Every unused turn was put down to its cap.
- **Fix:** A turn outlasts the minimum run by a minute wherever one is given or trimmed, and one that is too short says nothing of its cap. No home reaches the floor now, but with runs of half an hour one fell to 18.71 °C in a freeze, 0.21 above it.
- **Test:** `TestTurnsAreLongEnoughForACompressorsShortestRun` in internal/decide/owner
