# What a client may repeat, and how an export fails

## Retries

A call can commit on a server that dies before it answers. The client cannot tell that from a call that never arrived, so it repeats every request on the next server,
and the ones that would not be safe to repeat carry a request id. Three things were less obvious.

- **A relative start breaks a manual retry.** `--start +10m` typed again a minute later is another call under the same id, which is a conflict. So the command's last words give both the id and the absolute start.
- **One timeout does not fit.** A paused server accepts connections and never answers, so ordinary requests move on after 10 s. But a search for overrides may read a whole event's record before it has a row to send,
  and under that timeout it would have been started again on each server in turn. Such searches, imports and backups get 15 minutes, and previews one.
- **OpenADR has no request id**, and overlapping asks add up, so a repeated POST would have doubled the cut. The id is now a hash of the body, with a count of earlier events that had the same hash.
  The same body is a retry while its event is open, and a new event afterwards. The price is that two identical events cannot be open at once; a different name gets round it.

## A part must not pass for the whole

Settlement for 600,000 homes is streamed, so the status line has gone long before a shard can fail. A file that just stops is valid CSV, and would underpay the missing homes.

| Option | Why not |
|---|---|
| Build the export first, then send it | The record of a large event does not fit in memory, and the wait grows with it |
| A closing row, or an HTTP trailer | Spreadsheets and `curl` ignore both, and a closing row breaks sums |
| **Break the connection** | Chosen. Every HTTP client reports a transfer error without being taught to |

The first 64 KiB are held back, so most failures still come as a proper error. The client never retries a stream that has begun, since its caller would see rows twice,
and the command writes to a temporary name and renames. `TestAnExportThatFailsNeverLooksComplete` fails the source after 0, 3 and 5,000 rows in both formats.

## OpenADR cannot say "less"

The standard's answer to a new event is the event. A `SIMPLE` level is a request for effort, so it is scaled down like any call. A setpoint in kW is a number that the caller will count on, so it becomes the call's minimum, and is met or refused with 409.
The first run of the generated client showed what that costs: 15 kW was refused on homes that could give three times as much, because the planner stopped 4% short of small asks.
