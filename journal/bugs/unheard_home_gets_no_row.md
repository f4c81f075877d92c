# A home that kept its plan unheard had no row
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It was acknowledged ten hours later.
- **Cause:** A row went by the plan held at the time.
- **Fix:** It goes by the event's armed set, and unanswered plans are kept in the diary.
- **Test:** `TestAHomeThatKeptItsPlanUnheardIsPaid` in internal/decide/owner/settlement_test.go; `TestAPlanThatEndedUnansweredIsKeptForSettlement` in internal/state/shard
