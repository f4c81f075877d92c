# A meter's history that came in daily files was never judged
- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Fourteen daily files, five hours early, were trusted. The load foreseen for the peak was 0.0 kW where it was 66.8, on a limit of 68.6.
- **Cause:** A file with loads was judged only by its own hours, and the comparison with the devices needs 73. Any such file also cleared the verdict.
- **Fix:** After every import the kept hours are judged together, and those that fail are shelved. They come back only where no four days fail. Up to three days are still in use before there are enough to judge, and a dry run judges only its own file.
- **Test:** `TestAWrongMetersHistoryIsSetAsideInWhateverPartsItComes` and `TestRightDaysBringBackNoWrongOnes` in internal/decide/forecast
