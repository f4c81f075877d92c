# Watts that are a few percent high put the report out by as much

- **Status:** open
- **Found by:** [the drawn nights](../../docs/performance.md#drawn-nights)
- **How it shows:** Where devices overstate their watts by a few percent, as on one drawn night in three, the report and pay are high by that share.
- **Cause:** The devices' figures are taken as they come. Why the meters do not correct so small an error was not traced.
- **Fix:** None.
- **Test:** None of its own. It is among the causes for which drawn nights fail `reported`.
