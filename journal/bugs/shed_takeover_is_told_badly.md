# When one emergency cut takes over from another, the answers mislead

- **Status:** fixed
- **Found by:** trying [the take-over](cancelled_shed_leaves_gap.md) on the practice fleet
- **How it showed:** With `--yes`, cancelling the first of two said that homes restart. A confirmed change to the second by its old number was refused each time.
- **Cause:** Only a dry run named the take-over, and the version was checked on the old event.
- **Fix:** The revision keeps the take-over, the record gives its true reason, and the number is resolved before any check.
- **Test:** `TestAShedThatTakesOverIsNamedAndCheckedByItsOldNumber` in internal/state/control
