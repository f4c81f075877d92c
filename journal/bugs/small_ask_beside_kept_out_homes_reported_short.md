# A small ask beside homes at their limit can be reported as nothing

- **Status:** open
- **Found by:** the seeded test of mixed events, on seed 602 of 700
- **How it shows:** An ask of 9 kW on 90 homes begins an hour after a cut that took 30 of them to their programme's limit, and an amendment ends it after 44 minutes. It is reported as -4 kW, with no shortfall. Its streets pass the check of what they truly drew.
- **Other seeds:** Of 701 to 1200, these fail the same check, as they do at 48357e75: 779, 830, 844, 868, 990, 1114, 1148 and 1153. They were not traced, and may have other causes.
- **Cause:** Not traced. No other event cuts in those minutes, so the division between events is not the cause.
- **Test:** `TestASmallAskBesideHomesAtTheirLimitIsStillReportedShort` in internal/decide/owner, which is expected to fail
