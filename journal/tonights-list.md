# Tonight's list

The list plans a day of turns for every home. That takes 50 to 80 µs a home, or 30 to 50 core-seconds at 600,000. The screen has a second.

| Option | Verdict |
|---|---|
| A quicker planner | It would need to be ten times as quick |
| A sample, as for [the week ahead](the-week-ahead.md) | The list is of the worst transformers, which a sample misses |
| What protection last planned | Only protected transformers have that, and only for nine hours |
| Work it out all the time | Every simulation and every idle cluster would pay |
| **Each section keeps its part while somebody wants it** | Chosen. Any scope of whole feeders is a sum of parts, and every server sees the same |

A part is renewed every 15 minutes, for 25 hours after the last look. A change of limit, order, event or weather marks it as pending at the next look, and the screen says so until it is new.
Previews and the command line still wait for fresh figures.

The first version waited a fifth of a second for missing parts, to spare small fleets a half-drawn screen. That answer took 1.5 s with every processor at work on the parts. It now waits for nothing.
