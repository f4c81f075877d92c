package api_test

import (
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestABodyThatCanOnlyBeRefusedCostsLittle(t *testing.T) {
	short.Skip(t)
	const size = 1<<20 - 100
	list := func(item string, bytes int) string {
		return "[" + strings.Repeat(item+",", bytes/(len(item)+1)) + item + "]"
	}
	r := newRig(t)
	for _, c := range []struct {
		route, body, want string
		mostMiB           uint64
	}{
		{"POST /v1/previews", `{"scope":` + list("0", size) + "}", "scope", 256},
		{"POST /v1/previews", `{"scope":` + list("{}", size) + "}", "split it", 16},
		{"POST /v1/previews", strings.Repeat("[", size), "nested", 16},
		{"POST /v1/previews", `{"scope":["` + strings.Repeat("a", 2*size) + `"]}`, "1 MiB at most", 16},
		{"POST /v1/feeds/meters", list("{}", 4<<20), "body[0]", 48},
		{"POST /v1/feeds/meters", "[" + list("{}", 4<<20) + "]", "split it", 48},
		{"POST /v1/feeds/meters", "{}", "array", 16},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		status, answer := r.send(c.route, schema.RoleOperator, c.body)
		runtime.ReadMemStats(&after)
		if mib := (after.TotalAlloc - before.TotalAlloc) >> 20; status/100 != 4 || !strings.Contains(answer, c.want) || mib > c.mostMiB {
			t.Errorf("%s with %.30s: %d %.100s, for %d MiB", c.route, c.body, status, answer, mib)
		}
	}
}

func TestAStalledUploadDelaysNoOther(t *testing.T) {
	short.Skip(t)
	r := newRig(t)
	r.importFleet = func(grid.Rows, bool) (schema.ImportResult, error) { return schema.ImportResult{}, nil }
	const head = "--X\r\nContent-Disposition: form-data; name=\"transformers\"\r\n\r\ntransformer_id,feeder,kva\nt,f,50\n"
	send := func(body io.Reader) int {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, r.server.URL+"/v1/imports/fleet", body)
		request.Header.Set("Authorization", "Bearer admin")
		request.Header.Set("Content-Type", "multipart/form-data; boundary=X")
		response, err := r.server.Client().Do(request)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	stalled, feed := io.Pipe()
	defer feed.Close()
	go send(stalled)
	// The server is reading it once it has taken more than the sockets' buffers hold.
	_, _ = io.WriteString(feed, head+strings.Repeat("\n", 32<<20))
	if status := send(strings.NewReader(head + "\r\n--X--\r\n")); status != http.StatusOK {
		t.Errorf("the second upload got %d", status)
	}
}
