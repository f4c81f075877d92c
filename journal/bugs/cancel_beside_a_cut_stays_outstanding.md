# A cancel beside another cut leaves homes outstanding, with false alarms

- **Status:** fixed
- **Found by:** the review of b74b1ce9, in a whole night of 600,000 homes
- **How it showed:** A second event ran on top of a first, and was cancelled. Five minutes later 27,000 homes in touch were outstanding, with 1,507 `not_in_force` alarms, and most stayed so until the cancelled cut's old end. A shortening did the same. The homes were rightly held, for the first event.
- **Cause:** Replicas cannot tell which of two cuts a hold is for. So a plan that was made for both is outstanding until a planner has booked another. Where the planner wanted the very same plan, `finish` dropped it as not worth sending. Only plans for recovery alone were marked to be sent regardless.
- **Fix:** One function, `awaitsRebooking`, marks every plan that only a new version can clear, whatever it is planned for. It replaces the mark in `confine`. The booking clears the mark, so each cancel costs a home at most one such plan.
- **Cost:** Those homes are sent one more plan.
- **Test:** `TestNoHomeInTouchStaysOutstandingWhenOneOfTwoCutsGivesUpMinutes` in internal/decide/owner. Without the fix all five cases fail, with 1 to 21 homes of 200.
