package webhook

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

// SecretPrefix begins a secret of Standard Webhooks.
const SecretPrefix = "whsec_"

// CheckSecret refuses one that receivers' libraries would not read, or that is too short to trust.
func CheckSecret(secret string) error {
	encoded, prefixed := strings.CutPrefix(secret, SecretPrefix)
	if key, err := base64.StdEncoding.DecodeString(encoded); !prefixed || err != nil || len(key) < 24 || len(key) > 64 {
		return errors.New("a secret is " + SecretPrefix + " and then 24 to 64 random bytes in base64")
	}
	return nil
}

// PostSigned posts a body as Standard Webhooks has it, with a signature for each secret. Its error leaves out the URL.
func PostSigned(ctx context.Context, address, id string, body []byte, secrets []string) (Fate, error) {
	var signatures []string
	now := time.Now()
	for _, secret := range secrets {
		signer, err := standard.NewWebhook(secret)
		if err != nil {
			return Untaken, err
		}
		signature, err := signer.Sign(id, now, body)
		if err != nil {
			return Untaken, err
		}
		signatures = append(signatures, signature)
	}
	status, err := postJSON(ctx, address, body, http.Header{
		"Webhook-Id": {id}, "Webhook-Timestamp": {fmt.Sprint(now.Unix())}, "Webhook-Signature": {strings.Join(signatures, " ")},
	})
	return fateOf(status, err), err
}

// Fate is what became of a post.
type Fate int

// The fates.
const (
	Taken   Fate = iota
	Refused      // for something in its body
	Failed       // in the receiver, which may take others
	Untaken      // by a receiver that is away
	Unknown      // it may have arrived
)

func fateOf(status int, err error) Fate {
	switch status {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return Refused
	case http.StatusInternalServerError, http.StatusNotFound, http.StatusConflict:
		return Failed
	case 0, http.StatusBadGateway, http.StatusGatewayTimeout:
		if failure, ok := errors.AsType[*net.OpError](err); !ok || failure.Op != "dial" {
			return Unknown
		}
	}
	if err != nil {
		return Untaken
	}
	return Taken
}
