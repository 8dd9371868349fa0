// Brokerless, over TCP: each worker binds one PULL socket, and connects a PUSH socket to each peer.
#include <poll.h>

#include <cstring>
#include <zmq.hpp>

#include "bench/compare/peers.hpp"
#include "bench/load/failure.hpp"
#include "fleet/ports.hpp"

namespace hearsay::bench {
namespace {

struct Setup {
  std::vector<Address> inboxes;  // For each worker.
  std::size_t vector_entries = 0;
  int queue_limit = 0;  // Messages, for each peer.
  // For CURVE. Every socket has the same pair.
  bool is_encrypted = false;
  std::array<char, 41> public_key{};
  std::array<char, 41> secret_key{};
};

class ZeromqEndpoint : public Endpoint {
 public:
  ZeromqEndpoint(const Setup& setup, WorkerId self)
      : self_(self),
        clock_(setup.vector_entries),
        context_(1, static_cast<int>(setup.inboxes.size()) + 1) {
    inbox_.set(zmq::sockopt::backlog, static_cast<int>(setup.inboxes.size()));
    inbox_.set(zmq::sockopt::rcvhwm, setup.queue_limit);
    if (setup.is_encrypted) {
      inbox_.set(zmq::sockopt::curve_server, true);
      inbox_.set(zmq::sockopt::curve_secretkey, setup.secret_key.data());
    }
    const Address& own = setup.inboxes[self];
    inbox_.bind("tcp://" + (own.is_loopback() ? own.to_string() : "*:" + std::to_string(own.port)));
    inbox_fd_ = inbox_.get(zmq::sockopt::fd);
    outboxes_.resize(setup.inboxes.size());
    for (std::size_t peer = 0; peer < outboxes_.size(); ++peer) {
      if (peer == self) continue;
      zmq::socket_t& outbox = outboxes_[peer] = zmq::socket_t(context_, zmq::socket_type::push);
      outbox.set(zmq::sockopt::sndhwm, setup.queue_limit);
      outbox.set(zmq::sockopt::linger, 0);
      if (setup.is_encrypted) {
        outbox.set(zmq::sockopt::curve_serverkey, setup.public_key.data());
        outbox.set(zmq::sockopt::curve_publickey, setup.public_key.data());
        outbox.set(zmq::sockopt::curve_secretkey, setup.secret_key.data());
      }
      outbox.connect("tcp://" + setup.inboxes[peer].to_string());
    }
  }

  bool send(WorkerId peer, Bytes payload, Deadline deadline) override {
    zmq::message_t message = wrap(payload);
    return push(outboxes_[peer], message, deadline);
  }

  // ZeroMQ's copies share one buffer.
  bool send_to_all(std::span<const WorkerId> peers, Bytes payload, Deadline deadline) override {
    zmq::message_t original = wrap(payload);
    return std::ranges::all_of(peers, [&](WorkerId peer) {
      zmq::message_t copy;
      copy.copy(original);
      return push(outboxes_[peer], copy, deadline);
    });
  }

  std::optional<Message> receive(Deadline deadline) override {
    // A receive that finds nothing re-arms the descriptor, so until it is readable again there is
    // no need to ask.
    while (drained_ || !inbox_.recv(received_, zmq::recv_flags::dontwait)) {
      drained_ = !await_descriptor(inbox_fd_, POLLIN, deadline);
      if (drained_) return std::nullopt;
    }
    const Bytes all(received_.data<std::byte>(), received_.size());
    merge_clock(all.last(clock_bytes()));
    return message_from_payload(all.first(all.size() - clock_bytes()), self_);
  }

 private:
  zmq::message_t wrap(Bytes payload) {
    zmq::message_t message(payload.size() + clock_bytes());
    std::memcpy(message.data(), payload.data(), payload.size());
    if (!clock_.empty()) {
      ++clock_[self_];
      std::memcpy(message.data<std::byte>() + payload.size(), clock_.data(), clock_bytes());
    }
    return message;
  }

  static bool push(zmq::socket_t& outbox, zmq::message_t& message, Deadline deadline) {
    while (!outbox.send(message, zmq::send_flags::dontwait)) {
      if (deadline == kAtOnce) return false;
      // Asking for the events is what re-arms the socket's descriptor.
      if ((outbox.get(zmq::sockopt::events) & ZMQ_POLLOUT) == 0 &&
          !await_descriptor(outbox.get(zmq::sockopt::fd), POLLIN, deadline)) {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] std::size_t clock_bytes() const { return std::span(clock_).size_bytes(); }

  void merge_clock(Bytes theirs) {
    for (std::size_t entry = 0; entry < clock_.size(); ++entry) {
      std::uint64_t value = 0;
      std::memcpy(&value, theirs.data() + entry * sizeof value, sizeof value);
      clock_[entry] = std::max(clock_[entry], value);
    }
  }

  WorkerId self_;
  std::vector<std::uint64_t> clock_;
  zmq::context_t context_;
  zmq::socket_t inbox_{context_, zmq::socket_type::pull};
  int inbox_fd_ = -1;
  bool drained_ = false;
  std::vector<zmq::socket_t> outboxes_;
  zmq::message_t received_;
};

class Zeromq : public System {
 public:
  Zeromq(const Plan& plan, const std::vector<Address>& hosts, Wire wire,
         std::size_t vector_entries) {
    for (const WorkerId worker : all_workers(plan)) {
      if (hosts.empty()) {
        ports_.push_back(must(ReservedPort::reserve()));
        setup_.inboxes.push_back(must(parse_address(ports_.back().address())));
      } else {
        // Counted from the first machine's port, so that no two workers of a host get the same.
        setup_.inboxes.push_back(hosts[plan.machine_of[worker]]);
        setup_.inboxes.back().port = static_cast<std::uint16_t>(hosts.front().port + worker);
      }
    }
    setup_.vector_entries = vector_entries;
    setup_.is_encrypted = wire == Wire::encrypted;
    if (setup_.is_encrypted &&
        zmq_curve_keypair(setup_.public_key.data(), setup_.secret_key.data()) != 0)
      throw Failure("this ZeroMQ was built without CURVE");
    // Deep queues help a stream. With vectors or large payloads they would exhaust the memory.
    constexpr std::uint32_t kMostQueuedBytes = 32 << 20;
    const std::uint32_t deep =
        std::clamp(kMostQueuedBytes / std::max(plan.payload.value_or(1), 1U), 16U, 100'000U);
    setup_.queue_limit = vector_entries == 0 ? static_cast<int>(deep)
                         : plan.open_loop()  ? 16
                                             : 1000;
  }

  std::unique_ptr<Endpoint> open(WorkerId worker) override {
    return std::make_unique<ZeromqEndpoint>(setup_, worker);
  }

 private:
  std::vector<ReservedPort> ports_;
  Setup setup_;
};

}  // namespace

std::unique_ptr<System> make_zeromq(const Plan& plan, const std::vector<Address>& hosts, Wire wire,
                                    std::size_t vector_entries) {
  return std::make_unique<Zeromq>(plan, hosts, wire, vector_entries);
}

}  // namespace hearsay::bench
