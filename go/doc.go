// Package hearsay passes messages that carry what their senders knew, and answers questions about
// who knows what in a fleet.
//
// It wraps the C library, which pkg-config must find. The C++ headers have each call's full
// contract. The build tag hearsay_client leaves out [Agent], and with it OpenSSL.
//
// Every call is safe from any goroutine, and results belong to the caller. A call that waits takes
// a context. If that ends the wait, the call has sent or taken nothing. But SendToAll keeps the
// messages that it has sent, and a Request that was sent may still be handled.
package hearsay
