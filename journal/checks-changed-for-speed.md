# The checks that changed beside the work on speed

A test that is replaced must be as strict as the old one, and be read by someone who did not write the change. These are the tests that changed after 806cb21f, and where that reading stands.

| Test | Why it changed | Verdict of a second reader |
|---|---|---|
| `TestACallIsAnsweredOnlyOnceItsShardsHaveIt`, now two tests | Calls are answered at their decision | **Weaker.** Nothing checks the repeat of an ordinary call, or that amendments and calls below level 8 still wait |
| The hub's full car; its units through a restart | The wait no longer doubles; units go by the dial's range | The first is timed more tightly. The second is wider, but has lost the case in which range and unit both change |
| Take-backs, overrides and standbys in the bridge | New rules for each | As strict, but one has lost its case with no restart |
| `TestBeforeLevel8ATargetHasOneFigureForEachSection` | A lower target may be refused at level 7 | Looser by design. The refusal is checked both ways only for some inputs |
| `TestWithNoServersACopyKeepsTheLowestFloor` | Its case of a fresh copy was the unsafe rule | Not read yet |
| `TestNoLaterChangeReachesAShardAheadOfAnAdmittedCall` | An admission now goes ahead of a later change | Not read yet |
| `TestAShardThatLacksACallHoldsUpOnlyItsReadersAndNotForLong` | The first reader of a call waits 30 s | Not read yet |
| `expectKept`, for upgrades | A running event may rightly be reassessed, if the record says so | Not read yet |
| `TestAFollowerThatWaitsForItsTurnGoesAheadOnceItIsNeeded` | Its entries were too large for the race detector | Not read yet. It fails with the wake-up removed |
| The judge of live runs | It reads most of the record as stored rows, and only part through the export | Not read yet. A test compares the two |

Four earlier replacements were found to be looser, each by a planted error: the notice of a blank start, the plain programme's capacity, a protected car's hour with no event, and a target's later minutes. 0a346ce3 catches all four again.
