# A webhook that nothing blocks

**Problem.** The leader posted 500 alarms at a time and remembered what it had sent in memory. A receiver that takes 100 KiB refused the first post for ever, so none of 600 alarms arrived, and
nothing said so. A new leader posted everything again, and a slow receiver held up the tracking of alarms.

| Option | Outcome |
|---|---|
| Smaller posts | Mends one receiver. The next has another limit, or fails on one alarm |
| A replicated "posted" mark on each alarm | No repeats after a failover, but an alarm that ends while the receiver is down is never heard of |
| A replicated queue of the alarms as they were raised | Chosen. It is bounded at 10,000, about 3 MB. Beyond that, present alarms join as it drains |

The first two were not built. The sender halves a post that fails and grows by a quarter after one that succeeds, so it needs no setting. Posts to deliver 500 alarms, in the package's test:

| The receiver | Posts |
|---|---|
| Takes up to 7 alarms | 153, where 72 would do |
| Times out on more than 20 | 50, where 25 would do |
| Fails 38 posts in a row | 56 |
| Answers 400 to one alarm | 30 |
| Answers 500 to one alarm | 35 |

So not remembering a limit costs about twice the posts. It is kept because a limit in bytes is no fixed number of alarms, and a slow receiver recovers.

**One bad alarm, or a receiver that is down?** A 400, 413 or 422 for one alarm by itself settles it. A 500 does not. The first answer was to post an empty list after three failures,
which keeps the order. It was wrong both ways. A receiver that rejects empty lists blocked the queue for good. One that loops over the list takes an empty one while its pager is down, so each alarm in turn was set aside, and those that had ended were lost.
Now the sender tries a later alarm, and then the first again. Only if the one succeeds and the other fails is it set aside. The price is that one alarm can arrive early.

An alarm that is set aside is offered again every ten minutes while it lasts. Dropping it would lose every alarm to a receiver that answers 400 to all of them until someone mends it.

**A receiver that is half down.** With every other post taken, the first alarm failed and the later one succeeded, round after round, so the first was set aside. Asking for more rounds does not help, since the two stay in step.
The first alarm is now posted eight times in a row before any other is tried. In the table above, the receiver that answers 500 to one alarm now takes 65 posts.
