# The week ahead

Firm MW for each hour of a week is 168 previews. One preview of 600,000 homes takes minutes of processor time, so the whole would take many hours of it. The screen has a second.

| Option | Verdict |
|---|---|
| A formula from the heating load | Instant, but it is a second planner, and would disagree with the call. It knows nothing of transformers, ceilings or booked events. |
| Some transformers from every feeder | It loses the feeder's ceiling, which often binds. |
| Every third hour, and lines between | Beside booked peaks the figure goes 3, 100, 143, 13 kW in four hours. |
| **The real planner on a few whole feeders, scaled by one preview of all** | Scaling by homes alone would carry the sample's mix into every figure. One whole preview, at the best of the first few hours, takes most of that out. |

On 20,580 homes in 13 unlike feeders and two weather zones, with a sample of 3,300 and an event booked in one region, 13 hours were compared with whole previews. Firm kW were out by 4.7% on average and 10.6% at worst, in both directions. Load was out by 3.4% at worst.
That is `TestTheWeekAheadAgreesWithPreviews` with `-outlook`. It has not been measured at 600,000 homes, where the sample is two feeders.

On the demo's 704 homes the whole week took 17 s, on a busy machine, and the table by temperature 1 s.

The work is one task on the server that was asked, at the rank of a preview. It keeps no quotes: a section has three, and a survey would have pushed out the one that an operator's call was about to use.

For the table by temperature, only the air in the planner's outlook is replaced, and the cut is put three days ahead so that nothing of today counts.
The demo's fleet gives 0.93 kW a home for four evening hours at -15 °C, and 0.20 at -25 °C. That is the figure that a buyer most needs to see before selling a season.
