# At six million devices, a call a minute after a fleet-wide cancel is slow, and is admitted too little

- **Status:** open
- **Found by:** [the drills at six million devices](../a-whole-event-at-six-million.md)
- **How it showed:** A worker was killed 2 s into such a call, while a control room polled the API. It was answered after 102 s, and admitted 1.61 kW a home of the 1.8 asked, though the fleet had just offered 2.26. First plans were armed after 288 s at p99, and 97.8% of devices by the start. No promise broke.
- **Cause:** Workers were over 90% busy, and offers had only about a third of their threads. They made 1,241 offers for 730 sections. The 90 s for offers ran out before all were in. Why sections were planned again was not traced in this run.
- **Tried:** [Cheaper waves that give way to offers](../waves-that-wait.md), and [cheaper views](../views-at-the-limits.md). Before those it took 117 s, and was admitted 1.69.
- **Test:** None in Go. experiments/machines/drills.yaml shows it on 29 machines, and experiments/calls/a-minute-after-a-cancel.yaml has the same steps for one shard.
