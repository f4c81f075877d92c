# A battery was promised its feeder's mean load before its own home's had been read

- **Status:** fixed
- **Found by:** `TestOrders`, in seed 21000840
- **How it showed:** Two minutes after enrolment, a call on four homes was admitted 3.5 kW, and they had 3.2.
- **Cause:** The owner had no reading of the battery's home, and took it to draw the feeder's mean of 1.7 kW. It drew 0.6. The promise allowed for an error of 30%, as for a home that has been watched.
- **Fix:** Until its home's load is read, the error allowed for is 70%. A lone battery is then promised almost nothing, and many together nearly as much as before.
- **Cost:** Small feeders are promised less in their batteries' first minutes.
- **Test:** The seed in `TestScriptsThatOnceFailed`; `TestABatterysHomeLoadIsAGuessUntilItIsRead` in internal/decide/forecast
