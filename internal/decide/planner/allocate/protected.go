package allocate

import "slices"

// staysProtected reports whether a movable unit goes on with its protecting turns in step k, since no cut has needed it yet.
func (x *Section) staysProtected(s *Site, u *Unit, k int) bool {
	if !u.Protected || u.taken {
		return false
	}
	if u.taken = u.enlisted && (u.InScope.Has(k) || u.Felt && x.warms(s, u, k)); u.taken {
		return false
	}
	if u.Ideal.Caps[k] = u.Following.Caps[k]; u.Supply != nil {
		u.Ideal.Supply[k] = u.Following.Supply[k]
	}
	return true
}

// Unneeded reports whether the last simulation with new plans left a Protected unit as it is.
func (u *Unit) Unneeded() bool {
	return u.Protected && slices.Equal(u.Ideal.Caps[1:], u.Following.Caps[1:]) && (u.Supply == nil || slices.Equal(u.Ideal.Supply[1:], u.Following.Supply[1:]))
}
