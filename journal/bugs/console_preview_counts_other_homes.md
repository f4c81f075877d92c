# A preview counted 560 homes where its event had 530
- **Status:** open (not reproduced: in the test town both count 45)
- **Found by:** the review of 83ba994
- **How it showed:** On `rebound demo --stay`, the two counts differed.
- **Cause:** Not found. The dialog’s button counts the homes in scope, of which fewer get a plan.
- **Fix:** None yet.
- **Test:** none that shows it
