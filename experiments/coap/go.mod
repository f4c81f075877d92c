module northmere.example/rebound/experiments/coap

go 1.26.0

replace northmere.example/rebound => ../..

require (
	github.com/pion/dtls/v3 v3.1.16
	github.com/plgd-dev/go-coap/v3 v3.8.2
	northmere.example/rebound v0.0.0
)

require (
	github.com/mtibben/confusables v0.0.0-20210201002637-9d1b0723b659 // indirect
	github.com/pion/logging v0.2.4 // indirect
	github.com/pion/transport/v5 v5.1.4 // indirect
	golang.org/x/crypto v0.61.0 // indirect
	golang.org/x/exp v0.0.0-20261014143641-f0251eb4aa3e // indirect
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
	golang.org/x/text v0.45.0 // indirect
	google.golang.org/protobuf v1.36.12 // indirect
)
