# What protection saved

## The problem

The morning after a protection order, the console showed a row that said "ended". Nobody could tell whether the order had been worth its homes' turns, or which transformers to replace.
What each transformer carried was already in the record, as wear. What it would have carried with no plans was nowhere.

## Options

| Option | Result |
|---|---|
| Compare with the same transformer's unprotected nights | Not built. Under a standing order there are none, and overloads come on the coldest nights |
| Keep tonight's list from before the order | Not built. It is worked out only while somebody reads it, and goes by forecast weather |
| The meter, plus what the models say that plans withheld | Built first. Too low: see below |
| The chance of passing the limit with no plans, minute by minute | Chosen |

The models already run a shadow thermostat for each held heater, so the third option looked free. It was tried on 24 transformers of ten heat pumps, for nine hours, with five seeds for each of two kinds of house.
The truth is the mean of the five twins.

| Minutes saved | Truly | Meter plus withheld | Chance |
|---|---|---|---|
| Houses that cycle slowly | 447, 432, 435, 444, 510 | 105, 105, 105, 195, 105 | 527, 546, 485, 608, 712 |
| Houses that cycle quickly | 1,008, 768, 777, 939, 978 | 720, 525, 645, 555, 705 | 986, 812, 825, 970, 1,101 |

With slow cycles, the meter plus what was withheld found a quarter of what was saved. Most overloads are thermostats that happen to run together, and that sum seldom shows them doing so.
The chance takes each heater's usual draw and the variance of its cycle, less what a quarter hour averages out. Its total minutes with no plans were from 1% under the twins' to 14% over.
Where no plan has acted on a transformer, the chance is what its load really did, so a frozen order saves nothing.

## What is stored

The models keep a day of chances for each protected transformer, so a takeover loses only unsaved minutes. They are filed with the wear, in four more columns, and a season is read as quickly as wear is.
Wear is filed in periods of six hours. At first each was one part, so two orders in a period shared a result, and an edit rewrote the night.
Now each protected quarter hour that was over, or had more than a 5% chance of it, is a part by itself, and an order takes the parts that began in its time. The smaller chances are shared by time.
Cutting the parts at orders' edges would store less, but a shard has forgotten an ended order by the time that its hours are filed.

"Needs a larger unit" takes two things: over an hour a day above the limit, and a nameplate too small for that load in that weather. With only the first, a higher limit would do.
