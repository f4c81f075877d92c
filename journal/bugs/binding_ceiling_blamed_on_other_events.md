# A binding ceiling was blamed on other events

- **Status:** fixed
- **Found by:** a trial of the console at 5446114d
- **How it showed:** Beside a large event, a preview with a ceiling of 70% said that the rest was promised to other events.
- **Cause:** Other promises were named wherever they took much of the capacity.
- **Fix:** A call that has lowered its ceiling is weighed without that too. If it would get a fifth more, the ceiling is named.
- **Test:** `TestACeilingThatBindsBesideAnotherEventIsNamed` in internal/verify/sim/virtual
