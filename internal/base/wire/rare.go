package wire

import "reflect"

// Rare holds a value that is nearly always zero, and takes only a pointer's room while it is. It is written as the value itself would be.
// Copying it is safe, since Set and Change leave the former value to whoever shares it.
type Rare[T any] struct{ held *T }

// RareOf returns a Rare that holds v.
func RareOf[T any](v T) (r Rare[T]) {
	r.Set(v)
	return r
}

// Get returns the value.
func (r Rare[T]) Get() (v T) {
	if r.held != nil {
		return *r.held
	}
	return v
}

// Set replaces the value.
func (r *Rare[T]) Set(v T) {
	if r.held = nil; !reflect.ValueOf(&v).Elem().IsZero() {
		r.held = new(v)
	}
}

// Change replaces the value with an edited copy.
func (r *Rare[T]) Change(edit func(*T)) {
	v := r.Get()
	edit(&v)
	r.Set(v)
}

// Held is for generated code. It returns the value, which must not be changed, or nil if that is zero.
func Held[T any](r Rare[T]) *T { return r.held }

// Open is for generated code. It returns the value to read into, which nobody shares yet.
func Open[T any](r *Rare[T]) *T {
	if r.held == nil {
		r.held = new(T)
	}
	return r.held
}
