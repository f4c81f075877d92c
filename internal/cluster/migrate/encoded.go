package migrate

import (
	"fmt"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/migrate/old/codec"
	"northmere.example/rebound/internal/cluster/replica/store"
)

// message is a pointer to a T that can be stored.
type message[T any] interface {
	*T
	wire.Message
}

// decodeAs reads old bytes into old, and converts that.
func decodeAs[T any](encoded []byte, old codec.Coder) (*T, error) {
	if err := codec.Decode(encoded, old); err != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return convert[T](old)
}

// reencode returns old bytes as those of today's T. None give none.
func reencode[T any, P message[T]](encoded []byte, old codec.Coder) ([]byte, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	converted, err := decodeAs[T](encoded, old)
	if err != nil {
		return nil, err
	}
	return wire.Append(nil, P(converted)), nil
}

// either lets a rule pass on a value or the error that came in its place.
func either[T any](value T, err error) any {
	if err != nil {
		return fmt.Errorf("%w", err)
	}
	return value
}
