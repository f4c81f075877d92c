package sched

import "runtime"

// Cores is how many the process may keep busy. A server can later raise GOMAXPROCS above it.
var Cores = runtime.GOMAXPROCS(0)
