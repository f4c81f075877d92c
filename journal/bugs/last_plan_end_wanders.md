# In a small event, the last plan can end a thermostat's cycle from the time that a dialog gave

- **Status:** open. The console and the command line now say to allow two hours more; the time itself still moves
- **Found by:** a sweep, after [full batteries were let go](last_plan_end_jumps_between_replans.md)
- **How it shows:** Of 200 shortenings made a minute after their previews (45 homes, 40 seeds), 49 ended over 15 minutes from the time shown, either way.
- **Cause:** A preview and its change are two rounds. In the same minute they agree exactly. A home leaves only after a turn, and only if it would not then run in step with its neighbours. One that just misses its chance waits most of a cycle, and the figure is the last home's.
- **Silent homes** move it further. They keep the plans that they hold, and are let go sooner if they return. In ten seeds of an extension, a shortening and a cancel (150 homes), the end two minutes later was from 129 minutes before the time shown to 288 after it. With every home in reach, all ten agreed to the minute. A dry run now gives the end without silent homes too.
  It cannot tell a link that failed seconds ago from a sound one, and "two hours more" was then hours too little. So it also gives the end of the present plans, which a home that misses the change keeps.
  These cancels are of 45 homes, a tenth of whose devices lose their links, on seeds 11 to 40. None ended after the latest time shown.

  | The links | The end, five minutes after the cancel |
  |---|---|
  | Fail five minutes before it, and stay down | The time shown, to the minute |
  | Fail then, and return a minute after it | From 27 minutes before the time without silent homes to 85 after |
  | Fail 15 seconds before it | Hours after the time shown, and never after the end of the present plans |

  The first two cases are the same until the dialog closes, and end hours apart. So no one time can be right for both.
- **Tried:**

  | For homes that are overdue | Over 15 minutes | Over 60 | Worst |
  |---|---|---|---|
  | As it is | 49 | 11 | 93 |
  | They need not have had a turn | 33 | 4 | 88 |
  | Nor be out of step | 20 | 1 | 75 |

  Neither closes it, and both weaken rules against overloads and echoes, so neither was kept. Their cost was not measured.
  The change could book its preview's plans, as a call does. The rehearsal would then need the section planner's memory, which it now lacks.
- **Test:** `TestTheLastThermostatIsKnownToLeaveACycleFromTheTimeShown` in internal/verify/sim/virtual, which is expected to fail.
  `TestAShorteningEndsPlansWhenItsPreviewSays`, beside it, holds a change to a preview of the same minute, and `TestACancelsDryRunAllowsForHomesThatMissIt` covers lost links.
