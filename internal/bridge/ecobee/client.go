package ecobee

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/oauth2"

	"northmere.example/rebound/internal/base/durable"
	"northmere.example/rebound/internal/bridge/driver"
	"northmere.example/rebound/protocol"
)

// Secret is what signs in to an account. The refresh token is replaced whenever ecobee gives another.
type Secret struct {
	APIKey       string `json:"api_key"`
	RefreshToken string `json:"refresh_token"`
}

// ParseSecret reads one. Its error has nothing of the text.
func ParseSecret(text []byte) (s Secret, err error) {
	if json.Unmarshal(text, &s) != nil || s.APIKey == "" || s.RefreshToken == "" {
		return s, errors.New(`ecobee's secret must be JSON such as {"api_key": "...", "refresh_token": "..."}`)
	}
	return s, nil
}

// longestAnswer has room for the summary of a million thermostats.
const longestAnswer = 128 << 20

// client sends requests under an account's token.
type client struct {
	http       *http.Client
	url        string
	secretPath string

	mu     sync.Mutex
	access *oauth2.Token
	// unsaved is a secret that is yet to be stored, and may be the only one that works. It takes the place of stored, which is in the file.
	unsaved *Secret
	stored  Secret
	// saveErr is why it could not be stored, or nil.
	saveErr error
}

// refreshTime is how long a request for a token is waited for, even by a bridge that is stopping.
const refreshTime = 30 * time.Second

// token returns the access token, and gets one if there is none. The secret is read afresh, so a new one needs no restart.
func (c *client) token(ctx context.Context) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.access.Valid() {
		if err := c.refresh(ctx); err != nil {
			return "", err
		}
	}
	c.save()
	return c.access.AccessToken, nil
}

// secret returns the newest: the file's if a person has changed that, or else any that is unsaved.
func (c *client) secret() (secret Secret, err error) {
	text, err := os.ReadFile(c.secretPath)
	if err == nil {
		secret, err = ParseSecret(text)
	}
	if err == nil && secret != c.stored {
		c.stored, c.unsaved, c.saveErr = secret, nil, nil
	}
	if c.unsaved != nil {
		secret, err = *c.unsaved, nil
	}
	return secret, err
}

// save stores any secret that is unsaved. Requests go on if it cannot, since a hold may have to be taken away.
func (c *client) save() {
	if c.unsaved == nil {
		return
	}
	if _, _ = c.secret(); c.unsaved == nil { // it gives no error while one is unsaved
		return
	}
	if c.saveErr = durable.WriteJSON(c.secretPath, c.unsaved); c.saveErr == nil {
		c.stored, c.unsaved = *c.unsaved, nil
	}
}

// unsavedErr returns why the only refresh token that works is not on the disk, or nil.
func (c *client) unsavedErr() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.saveErr == nil {
		return nil
	}
	return fmt.Errorf("the new refresh token cannot be saved, and is lost if the bridge stops: %w", c.saveErr)
}

func (c *client) refresh(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return driver.Refused(protocol.FaultCloudDown, "%w", err)
	}
	secret, err := c.secret()
	if err != nil {
		return driver.Refused(protocol.FaultCloudLogin, "%w", err)
	}
	// The answer has the only token that works from then on, so the request is not given up with the one that needs it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), refreshTime)
	defer cancel()
	config := oauth2.Config{ClientID: secret.APIKey, Endpoint: oauth2.Endpoint{TokenURL: c.url + "/token", AuthStyle: oauth2.AuthStyleInParams}}
	token, err := config.TokenSource(context.WithValue(ctx, oauth2.HTTPClient, c.http), &oauth2.Token{RefreshToken: secret.RefreshToken}).Token()
	if refusal, answered := errors.AsType[*oauth2.RetrieveError](err); answered {
		fault := protocol.FaultCloudLogin
		if status := refusal.Response.StatusCode; status == http.StatusTooManyRequests {
			fault = protocol.FaultCloudThrottles
		} else if status >= http.StatusInternalServerError {
			fault = protocol.FaultCloudDown
		}
		// The rest of its answer might repeat the secret.
		return driver.Refused(fault, "asking for a token: %s, %.40q", refusal.Response.Status, refusal.ErrorCode)
	}
	if err != nil {
		return driver.Refused(protocol.FaultCloudDown, "asking for a token: %w", err)
	}
	if c.access = token; token.RefreshToken != secret.RefreshToken {
		c.unsaved = &Secret{secret.APIKey, token.RefreshToken}
	}
	return nil
}

func (c *client) forget(token string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.access != nil && c.access.AccessToken == token {
		c.access = nil
	}
}

// answer is the part that every answer has.
type answer struct {
	Status *struct {
		Code    int    `json:"code"`
		Message string `json:"message"`
	} `json:"status"`
}

func (a *answer) common() *answer { return a }

// call sends a request, and decodes its answer.
func (c *client) call(ctx context.Context, method, path string, body any, into interface{ common() *answer }) error {
	token, err := c.token(ctx)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(body) // it has only strings, numbers and flags
	address := c.url + "/1/" + path + "?format=json"
	if method == http.MethodGet {
		address, text = address+"&body="+url.QueryEscape(string(text)), nil
	}
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json;charset=UTF-8")
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.http.Do(request)
	if op, failed := errors.AsType[*net.OpError](err); failed && op.Op == "dial" {
		return driver.Refused(protocol.FaultCloudDown, "%w", op)
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, errors.Unwrap(err)) // without its long address
	}
	defer response.Body.Close()
	if text, err = io.ReadAll(io.LimitReader(response.Body, longestAnswer)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	text = bytes.ReplaceAll(text, []byte(token), []byte("[token]")) // the cloud's words are logged, and might repeat it
	err = failureOf(path, response, json.Unmarshal(text, into), into.common())
	if f, failed := errors.AsType[*driver.Failure](err); failed && f.Fault == protocol.FaultCloudLogin {
		c.forget(token)
	}
	return err
}

// The codes of ecobee's statuses that mean something other than a bad request.
const (
	codeSuccess              = 0
	codeAuthenticationFailed = 1
	codeNotAuthorized        = 2
	codeProcessingError      = 3
	codeSerializationError   = 4
	codeTokenExpired         = 14
	codeTokenDeauthorized    = 16
)

// retryAfter returns the wait that an answer asks for, in seconds or by a date, or zero.
func retryAfter(h http.Header) protocol.Millis {
	until, untilErr := http.ParseTime(h.Get("Retry-After"))
	if now, err := http.ParseTime(h.Get("Date")); err == nil && untilErr == nil {
		return protocol.Millis(max(until.Sub(now), 0).Milliseconds())
	}
	seconds, _ := strconv.ParseInt(h.Get("Retry-After"), 10, 32)
	return protocol.Millis(max(seconds, 0)) * protocol.Second
}

// failureOf says what an answer means. ecobee's own code counts for more than HTTP's status.
func failureOf(path string, response *http.Response, decoding error, a *answer) error {
	switch status := response.StatusCode; {
	case status == http.StatusTooManyRequests:
		f := driver.Refused(protocol.FaultCloudThrottles, "%s: %s", path, response.Status)
		f.Wait = retryAfter(response.Header)
		return f
	case a.Status != nil && a.Status.Code != codeSuccess:
	case status == http.StatusUnauthorized:
		return driver.Refused(protocol.FaultCloudLogin, "%s: %s", path, response.Status)
	case status != http.StatusOK:
		return fmt.Errorf("%s: %s", path, response.Status)
	case decoding != nil || a.Status == nil:
		return driver.Garbled(errors.Join(fmt.Errorf("%s: the answer is not ecobee's JSON", path), decoding))
	default:
		return nil
	}
	cause := fmt.Errorf("%s: ecobee's code %d, %.200q", path, a.Status.Code, a.Status.Message)
	switch a.Status.Code {
	case codeProcessingError, codeSerializationError:
		return cause
	case codeAuthenticationFailed, codeTokenExpired, codeTokenDeauthorized:
		return driver.Refused(protocol.FaultCloudLogin, "%w", cause)
	case codeNotAuthorized:
		return driver.Refused(protocol.FaultCloudUnknown, "%w", cause)
	}
	return driver.Refused(protocol.FaultCloudRejects, "%w", cause)
}
