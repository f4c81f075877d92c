# Which save an owner goes on from

Models and totals carry dates, so a save from a wrong time cannot be used on the right one. The last save is shelved at each leap of over an hour, and a new owner must choose.

| Option | Result |
|---|---|
| The latest date that has come, from one shelf | Released. A wrong save wins when its hour comes (25 kWh settled as 0), and a second wrong time displaces the sound save |
| The last in the log that is not from the future | Right for clocks that were ahead. After clocks that were behind, it keeps a save that began from nothing |
| The one with the most proven time behind it | Tried first. It lost nine hours after an unproven outage to one hour on a slow clock, since going back needs no proof |
| The last in the log, unless the leap returns to an earlier one's clock and that has seen more | Chosen. It passes all 11 histories in `shelf_test.go` |

A leap returns to a save's clock only if it passes that save's date by about the time that has been measured since. A shorter outage cannot be mistaken for one.

One case is still ambiguous: a wrong time that ran for longer than the right one has since, and then an outage longer than the error. What is measured on a wrong time is left behind with it. Imports are kept apart, and learned again.
