package openadr

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/schema"
)

func describeAuth(w http.ResponseWriter, r *http.Request) {
	callers.WriteJSON(w, http.StatusOK, map[string]string{"tokenURL": "https://" + r.Host + Root + "/auth/token"})
}

// The standard's scopes that this server grants.
const (
	readAll       = "read_all"
	readTargets   = "read_targets"
	readReports   = "read_ven_objects"
	writePrograms = "write_programs"
	writeEvents   = "write_events"
)

// scopedPrefix marks an access token that holds its scopes and its operator's token, sealed with the cluster's key.
// So every server honours it, nothing is stored, and removing the operator ends it at once.
const scopedPrefix = "rbs_"

// issueToken is the client credentials grant of RFC 6749. A client is an operator, and its secret
// is that operator's token. A client that asks for no scope in particular gets that same token.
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
	if err == nil {
		err = s.backend.CheckCaller(identity.WithToken(r.Context(), secret))
	}
	switch {
	case err != nil && schema.CodeOf(err) != schema.Unauthenticated:
		s.fail(w, err)
	case err != nil || operator.Name != id:
		w.Header().Set("WWW-Authenticate", `Basic realm="rebound"`)
		refuseGrant(w, http.StatusUnauthorized, "invalid_client", "client_id is an operator's name, and client_secret is their token")
	case !operator.Role.Allows(schema.RoleViewer):
		refuseGrant(w, http.StatusBadRequest, "unauthorized_client", "this token reads only metrics")
	default:
		s.grant(w, secret, scopesOf(operator.Role), strings.Fields(r.PostFormValue("scope")))
	}
}

func (s *server) grant(w http.ResponseWriter, secret string, allowed, asked []string) {
	token, granted := secret, strings.Join(allowed, " ")
	if len(asked) > 0 {
		both := slices.DeleteFunc(allowed, func(scope string) bool { return !slices.Contains(asked, scope) })
		if len(both) == 0 {
			refuseGrant(w, http.StatusBadRequest, "invalid_scope", "this client may ask for "+granted)
			return
		}
		granted = strings.Join(both, " ")
		token = scopedPrefix + base64.RawURLEncoding.EncodeToString(s.backend.Sealer().Seal(nil, nil, []byte(secret+" "+granted), nil))
	}
	w.Header().Set("Cache-Control", "no-store")
	callers.WriteJSON(w, http.StatusOK, map[string]string{"access_token": token, "token_type": "Bearer", "scope": granted})
}

func scopesOf(role schema.Role) []string {
	if role.Allows(schema.RoleOperator) {
		return []string{readAll, readTargets, readReports, writePrograms, writeEvents}
	}
	return []string{readAll, readTargets, readReports}
}

// admit lets in an operator who has the role, by their own token or by one that has any of the scopes.
func (s *server) admit(r *http.Request, role schema.Role, scopes ...string) (request, error) {
	_, encoded, scoped := strings.Cut(r.Header.Get("Authorization"), " "+scopedPrefix)
	if !scoped {
		operator, err := s.gatekeeper.Admit(r, role)
		return request{r, operator.Name}, err
	}
	sealed, _ := base64.RawURLEncoding.DecodeString(encoded) // what is left of a damaged token does not open
	text, err := s.backend.Sealer().Open(nil, nil, sealed, nil)
	if err != nil {
		return request{}, schema.Errorf(schema.Unauthenticated, "this cluster did not issue that access token; fetch another")
	}
	secret, granted, _ := strings.Cut(string(text), " ")
	unsealed := r.Clone(identity.WithToken(r.Context(), secret))
	unsealed.Header.Set("Authorization", "Bearer "+secret)
	operator, err := s.gatekeeper.Admit(unsealed, role)
	if err == nil && !slices.ContainsFunc(strings.Fields(granted), func(scope string) bool { return slices.Contains(scopes, scope) }) {
		err = schema.Errorf(schema.Forbidden, "the access token has the scopes %s, and this needs %s", granted, strings.Join(scopes, " or "))
	}
	return request{unsealed, operator.Name}, err
}

func refuseGrant(w http.ResponseWriter, status int, code, description string) {
	callers.WriteJSON(w, status, map[string]string{"error": code, "error_description": description})
}
