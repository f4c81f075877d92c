# Shared meters lower sound neighbours' pay

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** A quarter of homes had two units on one meter, and there was no history. In a cut after an hour, sound homes were paid 76 to 80%.
- **Cause:** Until the sharing was found, the calibration counted each switch twice, and so took all relays to overstate their watts.
- **Fix:** While two heat pumps of a home report alike, their switches say nothing of a scale, unless the transformer's meter has shown both draws. They are still taken out of its readings, and only once if they have changed together.
- **Cost:** Overstated watts are corrected more slowly beside such homes. With 40% of units on shared meters, a true scale of 0.8 was 0.92 after an hour, 0.85 after two, and within 0.04 after three.
- **Also tried:** Leaving the switches of shared meters in the readings. That noise alone took a true scale to 0.82.
- **Test:** `TestMetersNotYetFoundToBeSharedLeaveTheirNeighboursScaleAlone` in internal/decide/forecast
