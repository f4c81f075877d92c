# Six million devices in one cluster

**Question.** One machine holds about 700,000 simulated devices. Do five servers of 8 cores and 32 GiB, in three sites, hold `six-million.yaml` through its call, its lost site and the return of empty servers? If not, what stops them first?
