# Adding or replacing a device

A home had one place for a heater and one for a battery, so a new device could mean only one thing: it took the place.
Baseboard homes have a thermostat in each room, and large homes two batteries. Once those can be enrolled, the row
`D9,H2,baseboard,1.5` may be a new room or a new thermostat in an old one, and installers' daily files do not say which.

## The rule for a row that does not say

| Option | A thermostat is swapped | Rooms are enrolled on different days | |
|---|---|---|---|
| Replace the home's only heater, as before | Right | Each room removes the one before, for ever, since the home never gets past one | Dropped |
| Always add | A silent ghost stays, and the new row loses the strips that it would have inherited | Right | Dropped |
| Refuse until `replaces` is given | Refused | Refused | Dropped: imports are all or nothing, so it would hold up that night's medical flags |
| Replace if the rating is the same | Usually right | Wrong whenever two rooms have the same size of heater | Dropped |
| Replace only a home's sole heat pump or furnace, and otherwise add | Right for central heating; a ghost for a baseboard | Right | Chosen |

These were compared by argument and by the table in `control/refit_test.go`. No utility's files were at hand to count the cases.
The two mistakes are not alike. A ghost is a silent device, which shows on the home's page and is promised nothing.
A device that is wrongly removed loses its login, and its room leaves the programme with nothing to show for it.
Strips decide the exception: they are the largest load in a home, and a swap that forgets them under-books the transformer.

The chosen rule is wrong for a second heat pump that arrives alone. The answer says so, and `replaces` settles it either way.

Only rows that change something enter the log, so "the file also lists the old one" is not known there.
The review therefore writes its conclusion into the arriving row, and applying it infers nothing more.

## A shard lists every device that a home has had

The shard kept the two present devices, and a side list of replaced ones for hand-overs. A replaced thermostat that still held a plan
was therefore missed by a release, by a move within the shard and by the home's page. Widening the two places would have kept that.
Now a home has one list, derived from the devices and not stored, and each user of it asks whether a device still has an account.
Control alone decides what is replaced; the shard retires whatever an update no longer lists.

## Every room must be planned

`scenarios/rooms.yaml` has 2,000 homes, 70% of them with four baseboard thermostats. One run each, at its own seed:

| | Firm kW a home | Recovery | Transformers with added overload | Feeder rebound |
|---|---|---|---|---|
| All enrolled, and the previous planner given one heater a home | 0.90 | 61 min | 21 | 135% |
| Every room planned | 1.51 | 50 min | 0 | 100.2% |
| The same houses with one thermostat each | 1.52 | 140 min | 0 | 100.3% |

The first row was a stopgap, which I had guessed would be safe because the ledger still charges the other rooms. It was not.
Its planner differs too, so it does not measure the gain alone. The ask of 1.5 kW caps the other two rows.
The simulator's rooms exchange no heat, so none of this shows what a held room draws from a free one.
