package client

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"northmere.example/rebound/internal/base/durable"
)

// Config says how to reach a cluster and who is calling. Saved as JSON it is a
// profile, which is as secret as its token.
type Config struct {
	// Servers are base URLs, such as https://127.0.0.1:7402. Any one of them will do.
	Servers []string `json:"servers"`
	Token   string   `json:"token"`
	// CAPEM is the cluster's certificate authority. Without it the system's are trusted.
	CAPEM string `json:"ca_pem,omitempty"`

	// AttemptTimeout is how long a server may take to begin an ordinary answer
	// before the next is tried. Zero means 10 seconds.
	AttemptTimeout time.Duration `json:"-"`
	// Patience is how long to go on starting new attempts. Zero means 30 seconds.
	// With less than AttemptTimeout, each server is tried once.
	Patience time.Duration `json:"-"`
}

// LoadConfig reads a profile.
func LoadConfig(path string) (Config, error) {
	var config Config
	data, err := os.ReadFile(path)
	if err != nil {
		return config, err
	}
	if err := json.Unmarshal(data, &config); err != nil {
		return config, fmt.Errorf("%s is not a profile: %w", path, err)
	}
	return config, nil
}

// Save writes a profile that only its owner can read.
func (c Config) Save(path string) error { return durable.WriteJSON(path, c) }
