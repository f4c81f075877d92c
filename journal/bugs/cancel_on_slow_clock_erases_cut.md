# A cancel on clocks that are behind erases minutes that homes have given
- **Status:** open (mended unless the clocks are behind by less than the outage and about 7 minutes)
- **Found by:** an outside check of e7fa94a
- **How it showed:** All servers restarted in a cut, 40 minutes behind, with links down. A cancel ended the event at its start, and homes that gave 24 kWh were credited about 10.
- **Cause:** The clocks were compared only with the log's hourly time. A change is dated again only if that moves the end earlier.
- **Fix:** While an event is in force the log records the time every 2 minutes, so such clocks are doubted, and the cancel gets 503 until the time is found. Clocks that are no earlier than the log look right. For those the end would have to move later once the time leaps, in shards that have already given up the minutes.
- **Test:** `TestTheLogKeepsUpWithTheTimeWhileAnEventIsInForce` in internal/state/control, and `TestACancelOnClocksThatAreBehindByLessThanTheOutageStillEndsTheCutEarly` there, expected to fail
