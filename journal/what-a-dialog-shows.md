# What a dialog shows is what will happen

## The problem

Tried as an operator would, the screens for events misled at the moment of decision. A cancel previewed 0 homes and replanned 634. The list said "ended" while every home was held.
A call below its minimum showed the MW that it would not give. Nearly all had one of two causes: a client worked out something that only the servers know, or a figure was taken once and shown for ever.

## Choices

**A preview gives the decision.** The console could compare the offer with the minimum, the freeze and the 24-hour limit itself, and so could the command line. That is three copies of the rule.
The preview now goes through the function that decides a call, and returns its decision and its sentence.

**The ask travels in the unit that was typed.** Both clients divided MW by the homes in scope. So 15 MW of 45 homes was refused as "over 100 kW a home", and 100 MW of 600,000 became 100.2, since an ask is whole watts a home.
Capping the quotient in the clients would have recorded an ask that nobody made. A call may now carry `ask_kw`.

**A change is previewed as it is made.** The preview asked what the changed order could be offered. A cancelled order is offered nothing, so it had no plans to count.
It now runs the replanning that the change would cause, on a snapshot: a fresh planner is given the old orders and then the new. On 80 homes, half an hour after the call:

| | Homes: shown, and replanned in five minutes | Minutes to the last plan's end: shown, and found |
|---|---|---|
| Cancel | 79, 80 | 267, 267 |
| Shorten by 20 min | 79, 80 | 275, 275 |
| Extend by 30 min | 79, 79 | 317, 317 |

On 10,000 homes it takes 126 to 175 ms, against 197 to 235 for a call's preview. It is the first wave of plans only, and in a freeze it is the reconciler that acts. On the practice fleet a frozen cancel showed 16:15, and gave 16:45. So the time says "about".

**An event's phase comes from the plans.** The control group knew only the end of recovery foreseen at the last revision, which a later event outdates. The event's page asked the owners, so page and list disagreed.
Asking the owners for the list too would make it wait for a dead one. Having the coordinator commit each new end would leave the list half a minute behind. Every server has a replica of every shard, so both now read that.
The search stops at the first held device. When it finds none it costs 1.3 to 2 ms for 10,000 homes, and that is only while later plans still name an event that has ended.

**Whose home is it?** One plan serves several events, and names an earlier one for four hours more, so "holds a plan that names it" counted a later event's homes. The first rule gave each home to the event whose cut ends last.
On the practice fleet, shortening one of two overlapping events then gave a last plan that ended with the cut, for homes that were held until morning. Now events that overlap share their recovery, and only a cut that starts later takes a home over.

**A stale dialog is worked out again, not refreshed.** Figures that change under the pointer are not the ones confirmed. Checking before every click would add a preview to every call, and a blank start moves each minute.
So a dialog is trusted for 20 s, unless the freeze changes. After that a click works it out again, and goes ahead only if it reads the same.

**Cancelling a finished cut succeeds, and changes nothing.** It was first refused with 409. But a script that cancels to be sure has what it wanted, and used to be told so. The answer says `unchanged`.

**The worst 15 minutes could pass the mean,** and not through a bug: the first and last minutes are in one window each, and the middle ones in fifteen. The report gives the lower of the two.

**Pages of the record are sorted on reading.** It is stored by transformer, for homes' stories. An index by time would double the rows of every booking, to serve a screen that is seldom opened.
A page reads the whole selection and keeps the earliest 200, in constant memory. Reading takes about 35 ms for 10,000 homes early in a cut, so seconds for the whole fleet, which has the export.

**The settled total has its own route.** Adding up rows takes 12 ms for 10,000 homes, against 0.8 for the reduction report that a console asks for every 2 s. The page does not wait for it, and rests 30 times as long as it took.

Timings are three runs on a machine with twice as much work as cores.
