# After the servers have been down, a morning peak's cut can sink under its promise

- **Status:** open
- **Found by:** [the outside check](../checking-from-outside.md#on-the-final-code), with `-winter -seed 104`, in one run of two
- **How it shows:** The third peak of a series, on 1,000 homes with tanks and cars, was amended to 900 kW from 07:00 to 09:00. All servers were down from 07:04 to 07:45, and a site, a worker and a gateway from 08:28. The cut gave about 1,300 kW in its first hour, and 764 in its worst quarter hour, at the end. Its mean was 1,071.
- **Cause:** Not traced. The homes' load stayed level while that of their twins fell by a quarter. Their devices reported only every few minutes, and [some were wrongly set aside](sparse_reports_are_misjudged.md).
- **Fix:** None was tried.
- **Test:** None. It depends on when the faults come, which differs between runs
