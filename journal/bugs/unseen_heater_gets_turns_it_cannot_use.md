# A heater that had not been seen running got turns that it could not use, until it reached its floor

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Pumps of 3 kW were enrolled as 2.8, and 37 of 60 had not run before the cut. They got 20 or more plans with turns of 2,800 W, and over 30 homes fell to the floor.
- **Cause:** After a refusal the cap rose only to a stage that the nameplate or the readings named, and there was none. The planner also took a turn that was up to a tenth too small for used, and in a freeze nothing replaced one.
- **Fix:** A refusal always raises the cap, by growing steps up to [a bound](switched_off_heaters_take_neighbours_turns.md), after which the heater is taken to have stopped. A plan with a turn that is too small is stale. Where there is no planner, the reconciler raises the turns and books them. No home reaches the floor now, but each guess costs a turn: the coldest fell to 18.68 °C, 0.18 above it. A heater that needs half as much again took its home to 18.97 °C in a freeze. A device that loses its link before it has shown its need still runs only at its floor, since nothing can tell the server.
- **Test:** `TestAHeaterThatWasNeverSeenRunningGetsTurnsThatItCanUse` in internal/decide/owner, and `TestEveryTurnThatIsRefusedLeadsToALargerOneUntilTheHeaterIsTakenToBeOff` in internal/decide/forecast
