# The whole night on real servers

**Question.** At full size, real servers had only ever run the ten minutes around a call. Do the promises and guards hold from the call through recovery, in 1,000 parts with link loss, and is the cut that of virtual time? At ten times real speed that is 700,000 reports a second, which one machine cannot both send and take.
