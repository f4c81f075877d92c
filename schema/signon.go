package schema

// SignOn is how people sign in with the utility's OpenID Connect provider.
type SignOn struct {
	Issuer       string `json:"issuer,omitempty" maxLength:"2048" doc:"An https URL. Absent turns single sign-on off."`
	ClientID     string `json:"client_id,omitempty" maxLength:"512"`
	ClientSecret string `json:"client_secret,omitempty" maxLength:"2048" writeOnly:"true" doc:"Absent keeps the present one, if the issuer and the client are the same. A public client has none."`
	CAPEM        string `json:"ca_pem,omitempty" maxLength:"65536" doc:"The provider's certificate authority. Absent means the system's."`

	Scopes       string      `json:"scopes,omitempty" maxLength:"512" doc:"Those to ask for besides openid, with spaces between. Absent means email and profile."`
	NameClaim    string      `json:"name_claim,omitempty" maxLength:"256" doc:"The claim that names a person in the record. Absent means email."`
	GroupsClaim  string      `json:"groups_claim,omitempty" maxLength:"256" doc:"Absent means groups."`
	Roles        []GroupRole `json:"roles,omitempty" maxItems:"100" doc:"A person gets the role of the first that they are in, and with none is refused."`
	SessionHours int         `json:"session_hours,omitempty" minimum:"0" maximum:"168" doc:"Absent means 12, or 1 if the provider gives no refresh token."`

	Sessions []Operator `json:"sessions,omitempty" readOnly:"true" doc:"Who is signed in. Any change to these settings signs them out."`
	Version  Version    `json:"version,omitempty" readOnly:"true"`
}

// GroupRole gives a role to the members of a provider's group.
type GroupRole struct {
	Group string `json:"group" minLength:"1" maxLength:"512"`
	Role  Role   `json:"role" enum:"viewer,agent,billing,operator,admin"`
}

// SignOnOffer is what a browser needs to send someone to the provider. It is empty if single sign-on is off.
type SignOnOffer struct {
	AuthorizationEndpoint string `json:"authorization_endpoint,omitempty"`
	ClientID              string `json:"client_id,omitempty"`
	Scope                 string `json:"scope,omitempty"`
}

// SignOnCode is what they come back with. The request to the provider must have had the verifier's S256 challenge as its nonce too.
type SignOnCode struct {
	Code        string `json:"code"`
	Verifier    string `json:"verifier"`
	RedirectURI string `json:"redirect_uri"`
}
