package openadr

import (
	"net/http"
	"net/url"

	"northmere.example/rebound/schema"
)

func describeAuth(w http.ResponseWriter, r *http.Request) {
	write(w, http.StatusOK, map[string]string{"tokenURL": "https://" + r.Host + Root + "/auth/token"})
}

// issueToken is the client credentials grant of RFC 6749. A client is an
// operator, and its secret is that operator's token. The access token is the
// same token, so every server honours it and removing the operator ends it at once.
func (s *server) issueToken(w http.ResponseWriter, r *http.Request) {
	id, secret := r.PostFormValue("client_id"), r.PostFormValue("client_secret")
	if user, password, basic := r.BasicAuth(); basic {
		id, _ = url.QueryUnescape(user) // what cannot be unescaped matches no operator
		secret, _ = url.QueryUnescape(password)
	}
	if r.PostFormValue("grant_type") != "client_credentials" {
		refuseGrant(w, http.StatusBadRequest, "unsupported_grant_type", "send a form with grant_type=client_credentials")
		return
	}
	operator, err := s.backend.Authenticate(r.Context(), secret)
	switch {
	case err != nil && schema.CodeOf(err) != schema.Unauthenticated:
		s.fail(w, err)
	case err != nil || operator.Name != id:
		w.Header().Set("WWW-Authenticate", `Basic realm="rebound"`)
		refuseGrant(w, http.StatusUnauthorized, "invalid_client", "client_id is an operator's name, and client_secret is their token")
	default:
		write(w, http.StatusOK, map[string]string{"access_token": secret, "token_type": "Bearer", "scope": scopeOf(operator.Role)})
	}
}

func scopeOf(role schema.Role) string {
	const reading = "read_all read_targets read_ven_objects"
	if role.Allows(schema.RoleOperator) {
		return reading + " write_programs write_events"
	}
	return reading
}

func refuseGrant(w http.ResponseWriter, status int, code, description string) {
	write(w, status, map[string]string{"error": code, "error_description": description})
}
