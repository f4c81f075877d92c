# A console with no build step

## The problem

It has to be in the binary, make no outside request, stay quick with 30,000 transformers, and never run a name as markup. `go build` in a fresh clone has to be enough.

## Choices

**No framework.** A bundled one needs Node to build, or a committed bundle that nobody can read. The console is plain modules. Each screen is a function from the API's answers to elements,
and about 30 lines copy the differences into the page, so that a refresh keeps typed text, scroll position and open rows. Charts are SVG from the same function.
What a build step would have given is types, so those come another way: a test writes `schema.d.ts` from the OpenAPI document, and `tsc` checks the JavaScript against it.

**Markup cannot be made from a string.** The page's policy requires Trusted Types and the console defines none, so `innerHTML` throws. The browser test names an event with an `onerror` image, and fails on anything that the browser logs.

**The servers rank transformers; the browser never holds them all.** Both ways are one parameter of the same route, so both were timed, through the command line, on three local servers with 30,000 transformers and a busy machine:

| | JSON | Three runs |
|---|---|---|
| All, to sort and filter in the browser | 6.6 MB | 666, 496, 743 ms |
| The worst 100 | 24 kB | 231, 70, 90 ms |

At a refresh every 2 s the first is a steady 26 Mbit/s for each open console. With that fleet imported (600,000 homes, no device connected) the screens were drawn in 37 to 225 ms,
except *Plan and call*, which waits 2.3 to 2.4 s for the planner to try four lengths. Alarms are still fetched whole: 7,400 of them were 2 MB as the command prints them.

**Polling, not a push stream.** Any server can answer any poll, so there is no subscription to rebuild after a failover. When polls fail the old figures stay, under a red banner.

## What looking at it changed

- Limits were shown by their codes. "load" told an operator nothing, so each has a sentence.
- "Recovered by" showed noon on the next day for a two-hour event. It was the end of the last plan, which for a battery lies far beyond the time when houses are warm. It is now called that.
- Alarm groups were ranked by their counts, so rows could move under the pointer between aiming and acknowledging. There are now three ranks, and names within each.
- The event's chart was titled as load, and stood at 1.0 MW beside a fleet load of 1.7. It is the enrolled devices' load only, and says so.
