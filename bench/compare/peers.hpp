// The systems that Hearsay is compared with. Neither has outcomes.
#pragma once

#include "bench/runs.hpp"

namespace hearsay::bench {

enum class Wire : std::uint8_t { plain, encrypted };

// With `vector_entries`, each message also carries a plain vector clock of that many entries.
std::unique_ptr<System> make_zeromq(const Plan& plan, const std::vector<Address>& hosts, Wire wire,
                                    std::size_t vector_entries);

std::unique_ptr<System> make_nats(const std::vector<Address>& hosts, Wire wire);

// Starts a program as an agent, with its output thrown away.
pid_t spawn_program(Children& children, std::vector<std::string> command);

// These systems name neither a message's sender nor its number, so both come from its header.
Message message_from_payload(Bytes payload, WorkerId receiver);

// Waits for any of `events`, to the nanosecond; the libraries' own waits count in milliseconds.
// Whether one came before the deadline.
bool await_descriptor(int fd, short events, Deadline deadline);

}  // namespace hearsay::bench
