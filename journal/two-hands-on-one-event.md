# Two hands on one event

An OpenADR client and the control room can both change an event. The standard's `PUT` sends the whole event and has no version, so it does not say what its sender meant to change.

| Option | What goes wrong |
|---|---|
| Compare the update with the last body, as 046e874a did | Five bugs: the body goes stale when the control room acts |
| Make the event what the body says | A client that repeats itself undoes the control room's shortening or move |
| Refuse every update after the control room's change until the event is read | The server cannot tell that it was read, and a shortening would be refused |
| **Take what differs from the last body, and compare the result with the event** | Two cases still read two ways |

The last was chosen. In the first of its two cases, a new end comes with a start that the control room has moved. That gets 409, with the new start. In the second, a new end comes with the values last sent, after the control room has set others.

The first guess there was to keep the control room's values. A test of a client that had read the event, and wanted its first level back, showed homes booked at twice its ask. So values that are given count while the event can be amended. In the cut only the end moves, so that a shortening is never refused.
