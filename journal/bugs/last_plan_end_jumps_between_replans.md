# The end of an event's last plan can jump by hours between a dialog and its change

- **Status:** open
- **Found by:** a console test that failed now and then
- **How it showed:** In a freeze, a shortening's dialog said that the last plan would end at 21:27, and it ended at 02:29. Of 30 runs on a busy machine, 24 agreed to the minute and 4 were 43 minutes to 5 hours apart, either way.
- **Cause:** Not traced. The dialog and the change each run the planner, about half a minute apart. In the one run that was looked into, the last plans were those of batteries that refill.
  `overdue` in planner/allocate/leave.go doubles a street's hold while any battery is not full, which could turn a small difference into hours.
- **Test:** `TestAShorteningInAFreezeEndsPlansWhenItsDialogSays` in internal/operate/console. It still fails when this happens; no test yet shows it every time.
