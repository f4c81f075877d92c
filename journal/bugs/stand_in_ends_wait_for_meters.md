# A stand-in made rows final that were waiting for house meters

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** Twelve hours after a cut, the owner died while no other server could read its files for 25 s. All 40 rows went final, and the meters that came ten minutes later changed nothing. Six homes were paid 5.7 kWh, where their meters gave 2.7.
- **Cause:** A [stand-in's](../models-that-cannot-be-read.md) cautious models have no house meters, so it took it that none were being sent.
- **Fix:** A section that stands in makes no row final. That time counts towards no wait, since it refuses readings too.
- **Cost:** Rows wait for as long as the models cannot be read. `models_lost` is raised meanwhile.
- **Test:** `TestAStandInMakesNoRowFinalAndUsesUpNoneOfTheWait` in internal/decide/settle
