package migrate

import (
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"northmere.example/rebound/internal/base/wire"
)

// These write fields as package wire does, with no struct to describe them. Several values take consecutive numbers from n, and zeros are left out.

func join(parts ...[]byte) []byte { return slices.Concat(parts...) }

func scalars[T comparable](n wire.Number, kind protowire.Type, values []T, put func([]byte, T) []byte) (b []byte) {
	var zero T
	for i, value := range values {
		if value != zero {
			b = put(protowire.AppendTag(b, n+wire.Number(i), kind), value)
		}
	}
	return b
}

func putSigned[T ~int16 | ~int32 | ~int64](b []byte, x T) []byte {
	return protowire.AppendVarint(b, protowire.EncodeZigZag(int64(x)))
}

func putSingle(b []byte, x float32) []byte { return protowire.AppendFixed32(b, math.Float32bits(x)) }

func signed[T ~int16 | ~int32 | ~int64](n wire.Number, values ...T) []byte {
	return scalars(n, protowire.VarintType, values, putSigned)
}

func unsigned[T ~uint8 | ~uint32](n wire.Number, values ...T) []byte {
	return scalars(n, protowire.VarintType, values, func(b []byte, x T) []byte { return protowire.AppendVarint(b, uint64(x)) })
}

func boolean(n wire.Number, set bool) []byte { return unsigned(n, uint8(protowire.EncodeBool(set))) }

func single(n wire.Number, values ...float32) []byte {
	return scalars(n, protowire.Fixed32Type, values, putSingle)
}

func double(n wire.Number, values ...float64) []byte {
	return scalars(n, protowire.Fixed64Type, values, func(b []byte, x float64) []byte { return protowire.AppendFixed64(b, math.Float64bits(x)) })
}

func text(n wire.Number, s string) []byte { return nested(n, []byte(s)) }

// element writes a field that is there even if it is empty, as a list's element or a pointer's target is.
func element(n wire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, n, protowire.BytesType), join(parts...))
}

// nested writes a struct, unless all of it is zero.
func nested(n wire.Number, parts ...[]byte) []byte {
	if !slices.ContainsFunc(parts, func(part []byte) bool { return len(part) > 0 }) {
		return nil
	}
	return element(n, parts...)
}

func each[T any](n wire.Number, list []T, write func(*T) [][]byte) (b []byte) {
	for i := range list {
		b = append(b, element(n, write(&list[i])...)...)
	}
	return b
}

// columns writes an array's columns, unless all of it is zero.
func columns[T comparable](n wire.Number, rows []T, written ...[]byte) []byte {
	var zero T
	if !slices.ContainsFunc(rows, func(row T) bool { return row != zero }) {
		return nil
	}
	return element(n, written...)
}

// singles writes a column for each of a row's values.
func singles[T any](n wire.Number, rows []T, values func(T) []float32) (b []byte) {
	packed := make([][]byte, len(values(rows[0])))
	for _, row := range rows {
		for i, x := range values(row) {
			packed[i] = putSingle(packed[i], x)
		}
	}
	for i, column := range packed {
		b = append(b, element(n+wire.Number(i), column)...)
	}
	return b
}

// wholes writes a column of integers.
func wholes[T any](n wire.Number, rows []T, value func(T) int64) []byte {
	var packed []byte
	for _, row := range rows {
		packed = putSigned(packed, value(row))
	}
	return element(n, packed)
}

// steps is wholes with each as its step from the last.
func steps[T any](n wire.Number, rows []T, value func(T) int64) []byte {
	var last int64
	return wholes(n, rows, func(row T) (step int64) {
		step, last = value(row)-last, value(row)
		return step
	})
}
