# Distance from the optimum

To see how much a better planner could gain, `go test ./internal/decide/planner -run Optimum -v` compares the planner, on five transformers of 20 homes, with a linear program solved by `cbc`.
The program knows every house, runs heaters at part power, keeps no reserve and may go down to the floor, so it is an upper bound. These are the figures at aad2d121.

| Transformer limit | Cut | Planner, firm kW a home | Optimum | Share |
|---|---|---|---|---|
| 72 kW | 1 hour | 1.37 | 1.40 | 98% |
| 72 kW | 3 hours | 1.18 | 1.39 | 85% |
| 72 kW, 15% with batteries | 3 hours | 1.32 | 1.56 | 84% |
| 58 kW | 3 hours | 1.17 | 1.39 | 84% |
| 50 kW, below the no-event peak | 2 hours | 1.17 | 1.40 | 84% |

Nobody overrides in this test, but the planner cannot know that when the cut begins, and the first quarter of an hour sets the firm figure.
