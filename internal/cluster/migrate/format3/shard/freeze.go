package shard

// Freeze stops or resumes the booking of new cuts. Withdrawals and releases go on.
type Freeze struct {
	Frozen bool `wire:"1"`
}

func (f *Freeze) apply(a *applier) error {
	a.Frozen = f.Frozen
	return nil
}
