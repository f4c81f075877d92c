package live

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/identity"
)

// reachTimeout is how long a server may take to accept a connection, and again to secure it.
const reachTimeout = 15 * time.Second

// debugClient reads those of a server's routes that are not in the operator API.
type debugClient struct {
	http.Client
	token string
}

func newDebugClient(profile client.Config, timeout time.Duration) (*debugClient, error) {
	trust, err := identity.TrustTLS([]byte(profile.CAPEM), identity.GatewayName)
	transport := &http.Transport{TLSClientConfig: trust, TLSHandshakeTimeout: reachTimeout, DialContext: (&net.Dialer{Timeout: reachTimeout}).DialContext}
	return &debugClient{http.Client{Transport: transport, Timeout: timeout}, profile.Token}, err
}

// get returns the whole of an answer, in the room of an earlier one if that is enough.
func (c *debugClient) get(ctx context.Context, url string, room []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(room[:0])
	if _, err = body.ReadFrom(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answered %s: %.200s", request.Host, response.Status, bytes.TrimSpace(body.Bytes()))
	}
	return body.Bytes(), err
}
