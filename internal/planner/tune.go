package planner

var trace = func(*round, string, []bool) {}

func tune(name string, value float32) float32 { return value }
