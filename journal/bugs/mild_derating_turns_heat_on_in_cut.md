# A mild derating turned heaters on in mid-cut
- **Status:** fixed. A derating that leaves no room to warm the homes again still shrinks or ends the transformer's part of the cut, and is reported as a shortfall.
- **Found by:** an outside check of 542fd40
- **How it showed:** A derating from 58.8 to 52 kW in minute 20, with 16 kW on each transformer, took the cut from 106 to 14 kW for 20 minutes, against 79 admitted.
- **Cause:** Less room to repay lowers what each home is allowed, so its claims rise, and a local round judged them by the old bars. A home that was allowed next to nothing left the cut, and then ran whatever the section drew. The transformer then rested for 19 minutes.
- **Fix:** The rule of returning_homes_drop_promised_cut.md. Homes that serve a promise also stay in the cut, in local rounds and in a whole one that would otherwise fall short. The exception is a transformer that lacks the room to repay them.
  - With no exception, a street derated to 35 kW later reached 62.1 kW, against 57.0 with no event.
  - With an exception for any transformer that has no room to repay, a derating to 45 kW, over a load of 40 with no event, gave 41 to 76 of 79 kW. Sizing the cut again did not help (59). A narrower exception gave 98, but [chilled homes](derating_before_start_keeps_cut_it_cannot_repay.md), and was dropped.
- **Test:** `TestAMildDeratingKeepsThePromise` in internal/decide/planner/pledge_test.go
