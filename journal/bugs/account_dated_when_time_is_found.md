# An account that was imported on wrong clocks was dated only roughly

- **Status:** fixed
- **Found by:** reading the first fix
- **How it showed:** In a test, an event that started after the import and before the time was found paid the former account. Clocks that were behind dated the change too early.
- **Cause:** The change was dated again only if it lay ahead, and then to the present. See [the first fix](account_change_keeps_wrong_date.md).
- **Fix:** At format 6 an import on a time that is unknown, unproven or set back keeps its leader's timer. Each sweep dates it by that until the time is proven, and moves it later only by time that has surely passed. If all servers have restarted and its machine has rebooted, nothing knows its age, so the first fix applies. It also does beyond 256 waiting imports. An import with `account_from` corrects such a date.
- **Test:** `TestTimersDateAnAccountThatWasImportedOnAWrongTime` in internal/state/control
