# The console's dialogs misstate what will follow

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** An order from a past time was to last its whole length, and one in a freeze to give turns. A lower programme limit named no event. An amendment had two figures, and the old event read as cancelled. An agent was told to force a release, and was not told who had called an event or that an exclusion would be for good.
- **Cause:** Each text was written for the usual case.
- **Fix:** Each says what holds in these cases too. An amendment's figure is rounded down, as a call's is.
- **Test:** `TestProtectionsScreensAreCurrentAndTrue`, `TestAnAmendmentAndARefusalHaveOneFigure`, `TestAMistakeIsNamedAndCanBePutRight` and `TestAnAgentIsToldWhoCalledAndWhatCannotBeUndone` in internal/operate/console
