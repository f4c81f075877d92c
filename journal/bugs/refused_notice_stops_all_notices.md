# One refused notice stopped all others

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A receiver refused any post with one home. Nobody was told of any other event, nor of a cancel.
- **Cause:** A round ended at its first failure, and the next began in the same place.
- **Fix:** A refused post is halved until the home is found, and the round goes on. A failed post holds up only its own event, and another post comes first next time.
- **Test:** `TestAHomeThatTheReceiverRefusesHoldsUpNoOther` in internal/server
