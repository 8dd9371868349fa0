// The load that a recording client offers, and how closely it watches the fleet.
#pragma once

#include <csignal>

#include "client/load_options.hpp"
#include "client/recorded_worker.hpp"

namespace hearsay::chaos {

// Set by signal handlers.
struct Requests {
  volatile std::sig_atomic_t end_load = 0;  // Stop sending, linger, then close.
  volatile std::sig_atomic_t leave = 0;     // Close now.
  volatile std::sig_atomic_t retire = 0;    // At that close.
};

// Sends, receives and asks until the load ends, then closes the worker.
// Fails only if a call fails in a way that load cannot explain.
// The observer, if there is one, is asked too.
Result<> run_load(RecordedWorker& worker, Observer* observer, const LoadOptions& options,
                  Confirm confirm, const Requests& requests);

}  // namespace hearsay::chaos
