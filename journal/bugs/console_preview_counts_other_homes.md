# A preview counted 560 homes where its event had 530

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** On `rebound demo --stay`, the region west has 560 homes, and the button said that it would call them all. In six calls on the whole fleet, the count of homes given a plan was within 4 of the event's first count, where plans were made at once. Later rounds added up to 44.
- **Cause:** The button counted the homes in scope.
- **Fix:** It says "from 530 of 560 homes".
- **Test:** `TestAPreviewShowsWhatCanBeHad` in internal/operate/console/figures_test.go
