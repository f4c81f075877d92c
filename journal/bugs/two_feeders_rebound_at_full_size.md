# At full size, a feeder or two pass their no-event peak by over 3%

Open, and not traced. `northmere` in virtual time, from 16:30 on seed 37 at a draft of 3a79adc4, took 2 feeders of 217 to 103.3 and 103.4%. On real servers the worst was 103.0%, which passed.

The run takes over three core-hours, so it has no test.
