# Reviewing the grown design

Since 982751f3 the system gained protection, budgets, programmes, sites and the hub. This review, begun at 8bdf1947, asked what that had left dead, written twice, unbounded or out of place.
It used tools on the whole tree, and read what they pointed to. It did not read every line.

## What each method found

| Method | Found |
|---|---|
| `deadcode`, with and without tests | Two functions of the product that only tests call. It counts any exported method as live once its type can be reflected on, so it missed the rest |
| Typed counts of each field's reads and writes, and of each method's callers | The planner's former entry points, and a few fields that were filled and never read |
| Runs of six equal lines, outside generated, frozen and test code | 407 pairs, nearly all imports and struct fields. Within function bodies under 20, and none worth joining |
| Function bodies compared with their local names removed | Three writers of JSON files and three of JSON answers. Each is too short to make a run of six lines |
| What the scripts in `knownbugs/` can reach | 580 of that folder's 1,860 lines served only scripts whose bugs were mended |
| Every `go` statement, and the long-lived maps of the host, API and edge | No new unbounded one: see below |
| Every loop over a map in `state` and `model` | Five. None depends on the order |
| The import graph | Every tested boundary holds. Four more held with no test, and now have one |

Every package has a doc comment. The only switch that is off by default, `SurvivePanics`, gives its reason.
No hand-written file passed 450 lines, but twelve had a second job, and were split with no other change.

Fan-outs are bounded by the number of shards, servers or sections, or by a constant. Two things are bounded only by time: a loan's sends (30 s), and TLS handshakes on the relay port before the caller is known.

## Three earlier changes

| Change | Verdict |
|---|---|
| The level check in `takePickups` moved inside its loop (8bdf1947) | It decides the same, since all before it only reads. But it was moved to where no stored case reaches it, so the planting tool stopped asking and nothing tested it. `TestAPickupThatComesBackAfterARestoreIsChargedOnlyFromFormat5` now does, and fails without the check |
| Takeovers share half of the cores (27912116) | Right. The pieces wait for no other piece, so it cannot deadlock. It bounds the work and not the parked goroutines. A shard waits under its lock, in order of arrival, even with a cancel to carry out or after it has lost the lead |
| The tests of abf9dfaf | Stricter, but for one. A script on real servers gave way to a test of the cause, which fails without the fix. The same case on real servers held in 8 runs of 8, at 50.2 to 55.0 kW against 58.8. No test in the repository runs it now |

## Not mended

| What | Why not |
|---|---|
| The planner has 13,000 lines, against 6,900, while `reconcile` fell from 2,200 to 760 | The growth is new rules and not copies. Taking any out changes decisions |
| Room is still reckoned apart from the ledger in `owner.bearsLifts` | It judges plans that a restore lost, which no ledger can book |
| `control` and `forecast` have about 80 files each | Splitting them moves stored messages between packages |
| `grid.Span` and `commitment.Span` are one idea | Both are stored messages of format 4 |
| At format 4, a plan that a device sends back after a restore is logged with its pickup and episodes. 982751f3 would drop those, so a server rolled back then would differ. This is from reading | Dropping them would forget real pickups in the usual case, where the upgrade is finished again. `docs/operations.md` warns against that rollback |
| Simulated water heaters never run a legionella cycle | Only package `device`'s own test has one. Adding it changes every figure with water heaters |
| `release4.go` and `cluster/migrate` repeat live code | Released entries must replay as they did |
| `acceptance` repeats a few small functions | It must share nothing with what it checks |

## The glossary

The first proposal renamed *turn* to run window, *hold* to curtail, *release* to exempt and *guard* to acceptance limit. But `turns`, `held_homes`, `home release` and `guards_failed` cannot change,
so a reader would have had two words for each. [The glossary](../docs/glossary.md) keeps a word that the API has, and defines it by the trade's. It replaces one only where an engineer would misread it:

| Was | Is | Because |
|---|---|---|
| Shed | Emergency cut | To a utility, shedding is an outage |
| Power cut | Outage | A cut is also part of an event. A home's story keeps the resident's word |
| Section | Feeder partition | A feeder's section lies between switches |
| Release, of software | Version | A home is released too. Errors about stored data keep *release*, since their *version* is the format's |
| Reserve, a battery's; to reserve | Backup charge; to book | The ledger has a reserve |

Text that a log entry produces when it is applied keeps its old words, since replicas of two versions must agree on it. We first missed that `schema.ExplainReason` is such text; `TestAReleasedLogReplaysToItsState` caught the change, and it was undone. Names in the code are unchanged.
