# An ended order held homes all night beside another

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** All 60 homes stayed under the ended limit.
- **Cause:** Plans were ended only where no order was left.
- **Fix:** The end of any order ends the turns that no other needs, or has them planned again.
- **Test:** `TestAnEndedOrderFreesHomesThatNoOtherNeeds` in internal/decide/owner
