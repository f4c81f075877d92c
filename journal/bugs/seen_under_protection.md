# Four things seen under protection

- **Status:** two fixed, one [partly](at_risk_outlasts_new_turns.md), and one explained
- **Found by:** an independent trial

| Seen | Cause | Fix | Test |
|---|---|---|---|
| A critical `at_risk` of up to 6 kW stood for hours, about minutes far ahead | Turns had lost their room, it seems to a neighbour that never answered its plan. Only the load was watched, and never the ledger | Such turns are planned again once they are within 150 minutes. The alarm counts the next 75, unless an event's plan or a freeze is in the way. It can still show briefly after a round, and [for longer where new turns do not clear it](at_risk_outlasts_new_turns.md) | `TestTurnsThatHaveLostTheirRoomArePlannedAgain` |
| Tonight's list gave a substation a higher peak with protection: 608 kW against 584 | Turns stopped up to an hour before the list did, and the homes' catching up showed in it. Where the rating could not be kept, [the higher peak was real](impossible_limit_does_harm.md) | The timeline is two hours longer. That list now has 491 kW | `TestALimitThatCannotBeKeptDoesNoHarm` |
| A flicker 15 minutes before a cut left 61 to 86% of the promise, protected or not | Thermostats come back from it at rest. As the cut began, 500 homes would have drawn 729 kW with no event, where they had drawn 1,147. In the cut they drew 480 | None. The load is lower than was promised, and there is less to take off | `TestAFlickerBeforeACutLeavesItsLoadAsLowAsPromised` |
| `transformer wear` took no account of imported history | Wear was filed only from the day that the models remember | An import files the wear of the hours that the intake passes. Each part names its quarter-hours, so parts add up, a repeat changes nothing and a correction replaces | `TestAHistoryCountsOnceInTheSeasonsWearWhateverItsParts` |
