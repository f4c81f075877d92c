# A small ask beside homes at their limit can be reported as nothing

- **Status:** open
- **Found by:** the seeded test of mixed events, on seed 602 of 700
- **How it shows:** An ask of 9 kW on 90 homes begins an hour after a cut that took 30 of them to their programme's limit, and an amendment ends it after 44 minutes. It is reported as -4 kW, with no shortfall. Its streets pass the check of what they truly drew.
- **Cause:** Not traced. No other event cuts in those minutes, so the division between events is not the cause.
- **Test:** `TestASmallAskBesideHomesAtTheirLimitIsStillReportedShort` in internal/decide/owner, which is expected to fail
