# What a restore must not trust

A backup says what was wanted once. A restore cut 30 homes for an event that had been cancelled, gave out a password that had been revoked as leaked, and posted a drill's alarms to the real webhook.

## Events

| Option | Why not |
|---|---|
| Infer the cancel from the plans that devices send back | Silent devices, and those that cannot send plans back, say nothing |
| Freeze the cluster | Devices that hold the cut would still make it, and running events could not be replanned |
| Suspend the event, and let a confirmation extend it again | Its room may be taken by then, and its first admitted figure would stand for plans that were withdrawn |
| **Suspend it, and let a confirmation call the rest as a new event** | Chosen. Withdrawal and admission are the ordinary ones, and the answer is a fresh promise. The event's number changes |

Only the last was built. Each shard suspends by the same rule as it is restored, because control's verdict could arrive after an owner had sent the plans.
An event that had begun goes on: stopping it would lose a cut that was most likely wanted.

## Passwords and the webhook

A password came from a serial, which a restore takes back. Starting serials at the generation, a count of seconds, collides when two restores are fewer seconds apart than a device has had resets.
So the generation in which a device was last revoked goes into the password beside the serial. The price is that a password given out after the backup can never work again.
A password revoked after the backup does work until the revocation is repeated; nothing in the backup can know of it.

A `--drill` flag would be forgotten, so every restore turns the webhook off, and says so in an alarm.

## What the seeded simulation found

It backs up or salvages, loses every machine and restores, amid the storm of faults. Of the first 200 seeds, 24 failed. In the dispatcher:

| Finding | Mended by |
|---|---|
| A doubted device was charged its rated power only until the known plans ended, so a withdrawal could put a turn beside a lost plan | Charging it for as long as it is in doubt: 7 failures in 400 became 2 |
| The record gave the headroom without the doubted devices, which is not what the booking rested on | Recording the cautious one: 12 became 7 |
| A fenced device was taken to owe nothing, though its lost plan had just ended: 478 W too much | Charging it an hour's catching up |
| A lost plan can arrive after its device was cleared of doubt; one came 14 minutes late | Its report puts the device back in doubt. Until then it is not charged |
| A device that a salvaged shard lacked was enrolled afresh, and taken to hold nothing (1 seed in 2,000). Imports repeated after a restore do the same | Doubting each device enrolled in the next 48 hours until it reports |
| A report kept through an outage could clear a device that had taken a plan since | Ignoring reports made before the restore. This was a wrong guess at the headroom failures (13 became 12), but the hole was real |

The others were the check's own. A withdrawal may keep the cut's end for a wave or two, and the judge counts a plan as possible until it is declined, which a plan that died with its cluster never is.
Raising the judge's headroom to the highest seen since the restore was tried first. It hid too much and still failed 13 in 400, and went once the record was right.

The simulation keeps devices away for 12 minutes after a loss, and then tells the judge that lost plans which have not arrived never will. So it does not judge the window in the fourth row.

Two seeds in 1,000 showed a transformer overbooked, by 1.0 and 2.4 kW, just after a device adopted a plan late. That was the check's fault too. It wrote lost plans off as declined, which would also have ruled out
an older plan that the backup knew, so it left such devices alone and went on charging a plan that could never arrive. It now writes off each plan by itself.

One seed in 4,000 left a battery discharging for a suspended event for over 16 minutes. Its only way out was an earlier restart slot, and its transformer had no room for one.
