package api

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/schema"
)

var statusByCode = map[schema.Code]int{
	schema.Invalid:         http.StatusBadRequest,
	schema.Unauthenticated: http.StatusUnauthorized,
	schema.Forbidden:       http.StatusForbidden,
	schema.NotFound:        http.StatusNotFound,
	schema.Conflict:        http.StatusConflict,
	schema.Unconfirmed:     http.StatusPreconditionRequired,
	schema.TooLarge:        http.StatusRequestEntityTooLarge,
	schema.Unavailable:     http.StatusServiceUnavailable,
	schema.Internal:        http.StatusInternalServerError,
}

// maxDetails bounds how many faults of one request's form are spelt out.
const maxDetails = 10

// problem is a schema.Error that knows its HTTP status.
type problem schema.Error

func (p *problem) Error() string  { return p.Message }
func (p *problem) GetStatus() int { return statusByCode[p.Code] }

// huma finds faults in a request's form itself, and has only this global hook to word them.
func init() {
	huma.NewError = func(status int, message string, faults ...error) huma.StatusError {
		code := schema.Invalid
		for known, knownStatus := range statusByCode {
			if knownStatus == status {
				code = known
			}
		}
		var details []string
		for _, fault := range faults[:min(len(faults), maxDetails)] {
			details = append(details, describe(fault))
		}
		if len(details) > 0 {
			message = strings.Join(details, "; ")
		}
		return &problem{Code: code, Message: message}
	}
}

// describe names a fault's place and leaves out the value, which may be the whole body.
func describe(fault error) string {
	if detail, ok := errors.AsType[*huma.ErrorDetail](fault); ok {
		return strings.TrimPrefix(detail.Location, "body.") + reword(detail.Message)
	}
	return fault.Error()
}

// problemOf returns what the caller may know of err.
func (s *service) problemOf(err error) *problem {
	if public, ok := errors.AsType[*schema.Error](err); ok {
		return (*problem)(public)
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return &problem{Code: schema.Unavailable, Message: "the cluster did not answer in time; repeat the request"}
	}
	s.log.Error("request failed", "error", err)
	return &problem{Code: schema.Internal, Message: "the server failed; its log has the cause"}
}

// Explain returns the status and the words with which to answer a failure.
func (s *service) Explain(err error) (status int, message string) {
	problem := s.problemOf(err)
	return problem.GetStatus(), problem.Message
}

func (s *service) writeError(w http.ResponseWriter, err error) {
	problem := s.problemOf(err)
	if problem.Code == schema.Unauthenticated {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	callers.WriteJSON(w, problem.GetStatus(), problem)
}
