package planner

func tune(_ string, value float32) float32 { return value }
