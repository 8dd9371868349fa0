// One question to a member of the fleet, by a machine that has no agent yet. Every call blocks.
#pragma once

#include <atomic>

#include "agent/connection.hpp"
#include "net/socket.hpp"
#include "protocol/membership/enrolment.hpp"

namespace hearsay::agent {

// Says who is joining, given this host's end of the connection.
using Introduce = std::function<Result<Enrolment>(const SocketAddress& own)>;

// Fails with `no_agent` if that member, or another, may yet answer better. So it does at once
// when `is_abandoned` is set.
Result<Welcome> ask_to_join(const SocketAddress& member, const TlsContext& tls,
                            const Introduce& introduce, const std::atomic<bool>& is_abandoned);

}  // namespace hearsay::agent
