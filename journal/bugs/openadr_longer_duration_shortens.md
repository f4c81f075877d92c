# An OpenADR update with a longer duration than the one shown shortened the event

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** An event of two hours was posted half an hour after its start, and shown as 87 minutes. A `PUT` with only a duration of 100 minutes left 67.
- **Cause:** The duration was counted from the start that had been sent, and the client had counted from the one shown.
- **Fix:** Where the two readings move the end in opposite directions, the update is refused and asks for the start. Counting from the start shown would have turned other clients' shortenings into extensions.
- **Test:** `TestADurationAloneNeverMovesTheEndTheOtherWayThanItSeemsTo` in internal/operate/openadr
