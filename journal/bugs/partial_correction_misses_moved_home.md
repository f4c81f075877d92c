# A correction of some hours was mishandled for a home that had moved

- **Status:** fixed
- **Found by:** the limit noted in [histories in parts](../histories-in-parts.md), reproduced in a Go test at 542fd40
- **How it showed:** Some hours of a week were wrong, the homes moved, and those hours were sent again. The wrong setbacks stayed, 3 °C off, or normal draws were 10 to 15% from what the right week teaches.
- **Cause:** A file is joined to the hours that its transformer keeps, and those stayed behind. So the correction taught by itself.
- **Fix:** A device that leaves a transformer carries a copy of its hours, which later files update. That doubles its imported figures in saves, until they are two weeks old. The new transformer's sums do not use the copy.
  That left errors of 2 to 7%, from the free heat that the wrong hours had shown. So the device's share of that is taken back from its old transformer, if that is on the same feeder. On another feeder it fades with time, or goes with that transformer's next correction.
- **Test:** `TestAPartialCorrectionReachesAHomeThatHasMoved` and `TestAHomeThatMovesBackKeepsTheCorrectionsMadeMeanwhile` in internal/decide/forecast
