package main

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"

	"northmere.example/rebound/acceptance/audit"
	"northmere.example/rebound/schema"
)

// receiveNotices stands for the utility's messaging system until the run ends.
func (r *run) receiveNotices(ctx context.Context) error {
	key := []byte(rand.Text())
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest) // its sender has died
			return
		}
		post := audit.Post{ID: request.Header.Get("webhook-id")}
		signature := hmac.New(sha256.New, key)
		fmt.Fprintf(signature, "%s.%s.%s", post.ID, request.Header.Get("webhook-timestamp"), body)
		signed := strings.Contains(request.Header.Get("webhook-signature"), "v1,"+base64.StdEncoding.EncodeToString(signature.Sum(nil)))
		post.Sound = signed && json.Unmarshal(body, &post.Notice) == nil
		r.note(func(h *audit.History) {
			if h.Ended.IsZero() {
				h.Posts = append(h.Posts, post)
			}
		})
	}))
	context.AfterFunc(ctx, receiver.Close)
	return r.admin.SetNoticeWebhook(ctx, schema.NoticeWebhook{URL: receiver.URL, Secret: "whsec_" + base64.StdEncoding.EncodeToString(key)})
}
