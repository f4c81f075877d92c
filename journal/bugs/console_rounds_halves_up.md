# The console and the server rounded one figure two ways

- **Status:** fixed
- **Found by:** `TestAnEventsScreenTellsItsTrueState`, at 28c547a
- **How it showed:** An event's screen said 4.3 kW admitted, under a message that said 4.2. The figure was exactly 4.25.
- **Cause:** JavaScript rounds an exact half away from zero, and Go to the even digit.
- **Fix:** The console rounds as Go does.
- **Test:** `TestTheConsoleRoundsAsTheCommandLineDoes` in internal/operate/console
