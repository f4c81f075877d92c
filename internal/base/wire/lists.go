package wire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Nothing here allocates for an element before its bytes are known to be there.

// Packed begins a field of a list of numbers, and returns how many it holds. Exactly that many must then be read.
func (r *Reader) Packed(kind protowire.Type) (count int) {
	if r.kind() == kind {
		return 1 // any writer may leave a list unpacked
	}
	n := r.length()
	r.tag = r.tag&^7 | uint64(kind)
	values := r.buf[r.at : r.at+n]
	var whole bool
	switch kind {
	case Fixed32:
		count, whole = n/4, n%4 == 0
	case Fixed64:
		count, whole = n/8, n%8 == 0
	default:
		for _, b := range values {
			count += int(^b >> 7)
		}
		whole = n == 0 || values[n-1] < 0x80
	}
	if !whole {
		r.Fail(ErrCorrupt)
		return 0
	}
	return count
}

// Extend adds n blank elements to a list, and returns them.
func Extend[S ~[]T, T any](list *S, n int) S {
	old := len(*list)
	if old == 0 && n > 0 {
		*list = make(S, n)
	} else {
		*list = append(*list, make(S, n)...)
	}
	return (*list)[old:]
}

// Column returns the first n elements of a list that is read a field at a time, and adds those that it lacks.
func Column[S ~[]T, T any](list *S, n int) S {
	Extend(list, max(0, n-len(*list)))
	return (*list)[:n]
}

// Next adds a blank element to a list, for the field being read. It makes room for the whole run of such fields at once.
func Next[S ~[]T, T any](r *Reader, list *S) *T {
	old := len(*list)
	switch {
	case cap(*list) == 0:
		*list = make(S, 0, r.run())
	case cap(*list) == old:
		// A list that comes in many chunks would be copied five times over if it grew as append has it.
		*list = slices.Grow(*list, max(r.run(), old))
	}
	*list = (*list)[:old+1]
	return &(*list)[old]
}

// Snug gives back the room that Next has left over, which can be as much again. It is for large lists that are kept.
func Snug[S ~[]T, T any](list S) S {
	if cap(list)-len(list) <= len(list)/16 {
		return list
	}
	return slices.Clone(list)
}

// run counts this field and those with the same tag that directly follow it.
func (r *Reader) run() int {
	ahead, n := *r, 1
	for ahead.contents(); ahead.More(); n++ {
		if ahead.varint() != r.tag {
			break
		}
		ahead.contents()
	}
	return n
}

// Fill returns the next n elements of an array, and counts them as used. It refuses more than there are.
func Fill[T any](r *Reader, array []T, used *int, n int) []T {
	if n > len(array)-*used {
		r.Fail(ErrCorrupt)
		return nil
	}
	*used += n
	return array[*used-n : *used]
}
