# A restore in preheating leaves a suspended cut in plans

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** With only 3 of 20 homes silent, 9 to 17 of 51 in touch were held off for most of the cut, with no alarm.
- **Cause:** Not traced. The rules that [free such homes](suspended_event_cuts_beside_many_silent.md) need a plan that has not begun.
- **Fix:** None was tried.
- **Test:** knownbugs/plans/restore_in_preheating_keeps_cut.py, which is expected to fail
