# A cancel on clocks that were behind erased minutes that homes had given
- **Status:** fixed
- **Found by:** an outside check of e7fa94a
- **How it showed:** All servers restarted in a cut, 40 minutes behind, with links down. A cancel ended the event at its start, and homes that gave 24 kWh were credited about 10.
- **Cause:** The clocks were compared only with the log's hourly time. A change was dated again only if that moved the end earlier.
- **Fix:** While an event is in force the log records the time every 2 minutes, so clocks that are earlier than that are doubted. The others look right, so a cancel or a shortening on an unwitnessed time keeps its leader's timer, which shows when it was made once the time leaps. The dispatcher then moves the end. Booked energy cannot be divided again, so the event's feeders book none until the change is dated. On three real servers 20 minutes behind, homes that gave 26.5 kWh are paid 28.0, against 12.8 before and 28.4 on right clocks. The cost: after such a change, no row of the event is final until the servers are sure of the time.
- **Second fix:** The timer's date was committed whenever the time leapt, so as to outlast a reboot. If the time had leapt to another slow one, that date stood, and still erased minutes. A change is now dated once, when the time is found, and [as late as it can have been](cancel_dated_late_after_reboot.md) if the timers are lost. The cost: a reboot between the leap and the finding now loses an exact date.
- **Test:** `TestASecondWrongTimeAndARestartEraseNoMinuteOfACancelledCut`, `TestTheLogKeepsUpWithTheTimeWhileAnEventIsInForce` and `TestAChangeOnClocksThatAreBehindEndsTheCutAsOneOnTheRightTimeDoes` in internal/state/control, and `TestACancelOnClocksThatWereBehindPaysWhatOneOnTheRightTimeDoes` in internal/decide/owner
