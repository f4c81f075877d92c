# After a derating, a promise kept a cut that could not be repaid
- **Status:** fixed. It was never released. A [narrower fault](derating_with_little_room_chills_homes.md) is older.
- **Found by:** an outside check of 93be857, the fix of mild_derating_turns_heat_on_in_cut.md
- **How it showed:** Transformers that carry 40 kW with no event were derated from 58.8 to 42 kW, five minutes before a cut of two hours. Links were lost half an hour after it. Homes fell from 21 to 18.5 °C, and 21 of 80 were under 20 °C six hours later. Before that commit the cut was called off, and the coldest was at 20.5.
- **Cause:** Homes that served a promise were kept in the cut however little room there was to warm them again. The one exception needed a load over the limit in the cut's first step.
- **Fix:** A promise binds a transformer's plans only if it has room after the cut, and that room makes up all but 0.3 levels of what those plans take from its homes on average (`repays` in allocate/pledge.go). The cut above is called off again.
  - With no such margin, 8 cases of `TestAMildDeratingKeepsThePromise` fell short.
  - On real servers, the coldest home was at these °C. Each figure is one run.

    | Derating | With the fix | At 542fd40 |
    |---|---|---|
    | 41 kW, before 120 minutes | 20.50 | 20.50 |
    | 46 kW, before 180 minutes | 19.53 | 19.47 |
    | 42 kW, in minute 5 of 90 | 19.59 | 19.59 |
    | 43 kW, in minute 20 of 60 | 19.01, 19.02, 19.07, 19.15 | 18.86, 18.88, 18.97, and 19.39 in the outside check |

  - The cost is kW. On a test street that carries 44 kW, a derating to 46 in minute 20 of 60 leaves 807 W a home in the worst quarter of an hour, of 1,169 promised. It was 1,600.
- **Test:** `TestADeratingCallsOffACutThatCannotBeRepaid` in internal/decide/planner/pledge_test.go
