# Notes after a factory reset

A note was a repeat if its number was not above the last one recorded. A device that lost its storage and kept its password began again at 1, so its overrides stayed out of the record until it had made
as many notes as in its former life, and then it dropped them as confirmed. The manual asked operators to announce resets. Residents who press the button do not.

| Option | Why not |
|---|---|
| The device renumbers when told of a number that it never sent | Fails when the new life has made as many notes as the old, and needs new firmware |
| A new device numbers on from a figure in its first time answer | Exact, and no stored change. But it too does nothing for devices already installed |
| Notice that `sequence` has gone back | Late reports do the same, and a new owner has no earlier one to compare |
| Treat `device_forgot` as a reset | Takes five minutes, starts again at a failover, and misses a device that had acknowledged nothing |

The notes themselves hold the evidence. A reset device has no plan until it is given a higher one than it ever held. So a used number under a higher plan than any recorded, or under no plan at a later time than any recorded,
cannot be a repeat. The shard keeps those two bounds, and the plan bound of the former life, to know that life's late reports. The protocol did not change; the stored format [did](changing-a-format.md).

My first rule took any later time as a new life. That would record a note twice if a device sent it undated and then dated it, so a later time counts only with no plan.

What is left: an undated note under no plan, which belongs to no event, can still be taken for a repeat. So can a note under no plan made within an hour after the upgrade to format 2,
because the times of earlier notes are then only bounded. A note of the former life that first arrives after one of the new life is dropped.
