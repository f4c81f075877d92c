package owner_test

import (
	"testing"

	"northmere.example/rebound/device"
	"northmere.example/rebound/internal/decide/owner"
)

func TestADeviceWhoseStorageHasFailedIsNamedAndNotCountedOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 20)
	r.call(1)
	r.run(20)
	h := r.held()
	h.store.Memory = device.Memory{Lost: true}
	r.boot(h)
	if r.run(1); !r.alarmed("device_storage", "t0") || !r.view(owner.Query{Home: h.id}).Home.Devices[0].Silent {
		t.Error("a device that has lost its memory raised no alarm, or is still counted on")
	}
}
