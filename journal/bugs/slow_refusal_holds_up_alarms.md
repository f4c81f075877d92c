# An alarm that the receiver was slow to refuse held up the others for minutes
- **Status:** fixed
- **Found by:** an outside check of 050f8a3
- **How it showed:** With a receiver that took 8 s to answer 502 to one alarm, three of five others arrived in 240 s.
- **Cause:** Since ee714e2 the first alarm is posted eight times before another is tried, and only a timeout counted for more than one.
- **Fix:** Those tries also end once they have taken 15 s. The cost is that a receiver whose broken machines are slow to fail may get some alarms before their turn.
- **Test:** `TestAnAlarmThatIsRefusedSlowlyHoldsUpNoOtherForLong` in internal/operate/webhook
