# Alarms that the receiver was slow to refuse still delayed the others by minutes
- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** One delayed the others by 66 to 131 s. With ten, three of five others had not arrived after 200 s.
- **Cause:** The first alarm had a whole round of tries before each later one, and a slow post was halved step by step.
- **Fix:** Once an alarm has failed slowly on both sides of one that was taken, those that have not failed go first. With refusals of 8 s, five others arrive in 33 s behind one, 41 s behind ten in a row, and 105 s among ten scattered. Each refused alarm still costs one refusal. Posting several at once would avoid that, but a receiver that serves one at a time would then get repeats.
- **Test:** `TestAlarmsPassThoseThatAreRefusedSlowly` and `TestNewAlarmsPassThoseThatHaveLongBeenRefusedSlowly` in internal/operate/webhook
