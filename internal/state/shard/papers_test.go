package shard

import (
	"testing"
	"unsafe"
)

func TestADeviceStaysSmall(t *testing.T) {
	if size := unsafe.Sizeof(Device{}); size > 232 {
		t.Errorf("a device takes %d bytes, and every server may hold six million; put what few of them have in a wire.Rare", size)
	}
}
