# A small event's report can miss the guard in one quarter hour

- **Status:** open
- **Found by:** ten fresh seeds, after mirrors
- **How it showed:** `thin-morning` fails `reported` on eight, at 0.08 to 0.10 kW a home, and two peaks with a heater in each room on two. The cuts' means are within 0.025.
- **Cause:** Chance. The judge takes five twins' mean less the true load, over whole transformers, so the cycles of 1,920 unenrolled homes are in its truth: 0.025 kW a home, of an error of 0.034. A report that knew every enrolled home's twins exactly fails on two of those seeds. Most of the rest is probably the enrolled twins' own cycles, and defrosts that relays do not report.
- **Fix:** None for the guard; a deeper cut would widen what it allows. Meters could show the neighbours' luck, but it is no part of the event, and should not be paid for. The band now includes it. On seeds 9401 to 9410 that luck was 0.027 kW a home of an error of 0.041, four passed, and the band held 98% of quarter hours. Without it, it had held 85% on seeds 9101 to 9110.
- **Test:** `TestTheReportOfAThinMorningIsStillOff` in internal/verify/sim/virtual, which fails once it is mended
