package schema

// KeyStage says how far the rotation of a key has come.
type KeyStage string

// The stages. In all but the first, both keys are accepted.
const (
	KeySteady   KeyStage = "steady"
	KeyTrusting KeyStage = "trusting" // the old authority still signs
	KeySwitched KeyStage = "switched" // the new key signs certificates, or makes passwords
)

// The keys that can be rotated, and the steps of a rotation.
const (
	KeyAuthority = "authority"
	KeyDevices   = "devices"

	StepBegin  = "begin"
	StepSwitch = "switch"
	StepBack   = "back"
	StepFinish = "finish"
)

// Keys is the state of the cluster's certificate authority, and of the secret behind devices' passwords.
type Keys struct {
	Authority KeyStage `json:"authority" enum:"steady,trusting,switched"`
	CAPEM     string   `json:"ca_pem" doc:"The authorities that devices, profiles and browsers should trust now."`
	// NodesBehind are the servers and gateways that have yet to follow the authority's last step.
	NodesBehind []string `json:"nodes_behind,omitempty"`

	Devices       KeyStage `json:"devices" enum:"steady,switched"`
	DevicesMoved  int      `json:"devices_moved" doc:"Enrolled devices that have logged in with a new password."`
	DevicesBehind int      `json:"devices_behind" doc:"Those that have not."`
	SomeBehind    []string `json:"some_behind,omitempty" doc:"Up to 100 of them."`
}

// KeyStep takes a rotation one step on, or back.
type KeyStep struct {
	Key   string `json:"key" enum:"authority,devices"`
	Step  string `json:"step" enum:"begin,switch,back,finish" doc:"The devices' secret has no switch."`
	Force bool   `json:"force,omitempty" doc:"Finish or go back though some devices would then be refused."`
}
