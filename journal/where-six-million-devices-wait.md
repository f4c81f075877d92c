# Where six million devices wait

**Question.** Workers have run only with 48,000 homes on one machine, where two to four gave 1.2 to 1.6 times. With `six-million` on five servers and eight workers, each on a machine of 8 cores:
how long does each phase take beside what that hardware could do, are the machines busy or waiting, and why are the last shards last? One machine holds a ninth of the devices, so it cannot say.
