package server_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/operate/openadr"
	"northmere.example/rebound/internal/verify/short"
)

func TestOfOpenADREventsPostedTogetherOnlyOnePriorityIsCalled(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{Servers: 3, Clock: fastClock})
	u.load()
	go keepReporting(u.ctx, u.connect(u.Nodes()...))
	u.call(u.admin, smallCall("from the control room"))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(t)}}
	post := func(server int, path, body string) (status int, id string) {
		request := must(http.NewRequestWithContext(u.ctx, http.MethodPost, u.Servers()[server].URL()+openadr.Root+path, strings.NewReader(body)))(t)
		request.Header.Set("Authorization", "Bearer "+u.Profile.Token)
		response, err := web.Do(request)
		u.check(err)
		defer response.Body.Close()
		var created struct{ ID string }
		u.check(json.NewDecoder(response.Body).Decode(&created))
		return response.StatusCode, created.ID
	}
	_, program := post(0, "/programs", `{"programName": "cold snap"}`)
	statuses := make([]int, len(u.Servers()))
	postEvent := func(i int) {
		statuses[i], _ = post(i, "/events", fmt.Sprintf(`{"programID": %q, "priority": %d, "intervalPeriod": {"start": %q, "duration": "PT1H"},
			"intervals": [{"id": 0, "payloads": [{"type": "SIMPLE", "values": [1]}]}]}`, program, i, evening.Add(5*time.Hour).Format(time.RFC3339)))
	}
	var posting sync.WaitGroup
	for i := range statuses {
		posting.Go(func() { postEvent(i) })
	}
	posting.Wait()
	for i := range statuses {
		if statuses[i] == http.StatusServiceUnavailable {
			postEvent(i)
		}
	}
	if slices.Sort(statuses); !slices.Equal(statuses, []int{http.StatusCreated, http.StatusConflict, http.StatusConflict}) {
		t.Errorf("the posts were answered %v", statuses)
	}
}
