# A whole event at six million devices

**Question.** No run of `six-million` has reached the end of a cut, or had its whole record judged. On five servers and eight workers of 8 cores, does one get through a call, a new target, a partition that heals, the cut's end and half an hour of recovery with every promise kept? Where does its time go?
One machine holds a ninth of those devices, so it cannot say.

**A first, short run** asks where the time goes before any change: a raise, a call with a worker killed and a call after a cancel have never been timed at this size.
