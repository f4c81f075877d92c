package relay

import (
	"crypto/tls"
	"testing"

	"northmere.example/rebound/internal/base/wire"
)

func TestAGatewayThatNamesNoFormatCountsAsAnOldOne(t *testing.T) {
	g := &gatewayStream{stream: newStream(tls.Server(nil, new(tls.Config)))}
	if g.identify(nil, nil); g.build.Format != wire.Format4 {
		t.Errorf("its format is %d", g.build.Format)
	}
}
