# With links cut all night, batteries' turns can meet a coincidence of free heaters

- **Status:** not shown any more. It may have been chance
- **Found by:** `TestGuardsHoldInEveryKindOfScenario/rough-night`, with `-kinds`, after adfbe4e3 changed its forecasts slightly
- **How it showed:** On seed 23, 2 transformers of 141 had added overload, where one is allowed. They reached 66.9 and 64.5 kW on a limit of 63.7, at 00:30 and 02:35.
- **Cause:** Both are on `meadow`, whose links are cut at 19:50. On each, seven to eleven batteries were refilling in turns booked before then, when most of the freed heaters happened to run together. Such turns leave 1.4 standard deviations of those heaters' load, and nothing could take them back.
- **Fix:** [Turns that are hours ahead keep wider margins](../any-plan-may-be-the-last.md), and that seed has 1 such transformer. Five other seeds had 0.2 on average before that, and twins with no event have more.
- **Test:** The same, which is now required to pass
