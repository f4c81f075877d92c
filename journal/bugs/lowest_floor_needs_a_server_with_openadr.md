# With OpenADR, keeping the lowest floor needed a server

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** With the servers down, the client missed two minutes of polls. A resident turned down to 12.5 °C, and an hour later the hold still made 10.6 °C.
- **Cause:** A record in doubt gave no view until the servers had answered. After a restart it also waited for their time.
- **Fix:** A record in doubt gives an unsure view, which serves to take holds away. Such a removal is sent after two minutes, by the host's clock if need be.
- **Cost:** If that record is stale, the removal also cancels the holds that it lacks. The resident comes first.
- **Test:** `TestAHoldIsTakenAwayWithNoAnswerNoReadingAndNoDispatcher` in internal/bridge/vtn
