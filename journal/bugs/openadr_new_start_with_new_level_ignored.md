# A contradicted start was still ignored if a level changed too

- **Status:** fixed
- **Found by:** a test of 0df6e0a4 on real servers
- **How it showed:** The level changed, and the cut stayed at its old hour.
- **Cause:** [The check](openadr_new_start_of_shaped_event_ignored.md) compared the intervals' values too.
- **Fix:** It compares only the first interval's start.
- **Test:** `TestAContradictedStartIsRefusedWithAnyLevelsButHoldsUpNoCancel` in internal/operate/openadr
