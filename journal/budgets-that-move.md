# Budgets that move

[A limit on several feeders](a-feeders-limit.md) was divided once, by their peaks. That had two faults.

- Where feeders peak at different times, each is held for a limit that the substation is nowhere near, and then gives up.
- We had believed that a feeder lives whole in one shard. One of over 5,000 homes does not, and each of its sections was given the whole figure.

Shares are now for each section and quarter-hour, and move. [The manual](../docs/limits.md#budgets) has the rule. `models/budget.pml` checks it, and `TestBudgets` checks the real code under seeded faults.

## Measured

Two feeders of 1,000 homes under 2.15 kW a home, from noon, with the cold passing from one to the other. That is chosen to be hard for fixed shares. 60% of one feeder's links are cut, and every server is killed. Seeds 7101 to 7103; the builds also differ by other work.

| Shares | Peak, of the limit | Excess left | Plans for a device in 18 hours | CPU seconds |
|---|---|---|---|---|
| Fixed | 114, 117, 117% | 31, 33, 36% | 9, 10, 9 | 23, 26, 26 |
| Moving | 98.2, 99.8, 99.4% | None | 16, 24, 22 | 36, 45, 42 |

With a two-hour event under 2.3 kW a home, on seed 7101, both kept the limit. Fixed shares admitted 0.56 kW a home and failed `debt`, and moving ones admitted 0.87.
On three real servers, at half the size, the peak was 98.6%.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| What a section has booked | What the plans that it holds will draw, with the narrowest margin | The ledger's charges add every device's worst case, so nothing would ever be free |
| How it commits that | It does not. Its share is committed with its settings, and an answer names their version, unless plans are on their way to the log | Another kind of entry would say nothing more |
| Who divides a new order | The coordinator, from a share of "everything", so the first division is only a lowering | The server that took the order did, which needed every shard to answer, and would not serve ratings |
| An event's hours | Its share does not fall | Its promise rests on that room |

## What went wrong

The model and a randomised test of the rule both passed, and then the seeded simulation failed on nine seeds of nine. Both had started from a clean division.
In the real one, each section has at first *kept* everything, and the code let a share rise to whatever its own section had kept. The model now starts from that state, and `OWN_IS_FREE` is the bug.

Shares at first chased the forecast, and moved at nearly every poll. On seed 1:

| Change | Plans for a device |
|---|---|
| Move for any lack of 1% | 26.7 |
| A moved share no longer ends a street's rest between searches | 22.9 |
| Also, lower one only for a lack of 2%, and 0.5% more for each hour ahead | 16.9. Chosen |
| The same with 4% | 16.1, and 2.8% of homes cold in place of 2.2% |

## Not done

Each section keeps its own margin, so many small ones keep more than their sum needs. A rated substation costs a forecast of each section every 15 minutes, even with no order or event.
An event is admitted under the shares of that moment, and cannot borrow from a quiet neighbour first. After a restore, plans from the lost history count only once their section has answered.
