# A hot spot of 505 °C was given, and nothing was doubted

- **Status:** fixed
- **Found by:** a trial of 5446114d on two public feeders
- **How it showed:** A transformer of 49 kW averaged 125 kW by its house meters.
- **Cause:** The ceiling on a reading grows with the homes, and so lets through what no nameplate could bear. The heating was worked out for any load.
- **Fix:** Three hours over 1.8 times the rating make the source suspect, though its load is still believed. Heating past 200 °C gives a note in place of figures.
- **Test:** `TestHouseMetersAreDoubtedForALoadThatNoTransformerSurvives` in internal/decide/forecast, and `TestAReportSaysWhatItLacks` in internal/decide/hotspot
