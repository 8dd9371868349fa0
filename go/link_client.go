//go:build hearsay_client

package hearsay

// #cgo pkg-config: hearsay-client
import "C"
