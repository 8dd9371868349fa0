// Core NATS: a server on each host, all in one cluster, and a subject for each worker.
// The client runs on the worker's own thread, through the library's hooks for event loops, which
// spares it two thread wake-ups a message.
#include <fmt/format.h>
#include <nats/nats.h>
#include <poll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <set>
#include <thread>

#include "bench/compare/peers.hpp"
#include "bench/load/failure.hpp"
#include "fleet/ports.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

void check(natsStatus status) {
  if (status != NATS_OK) throw Failure(std::string("NATS: ") + natsStatus_GetText(status));
}

std::string subject_of(WorkerId worker) { return std::to_string(worker); }

// It lasts as long as its process, so it frees nothing.
class NatsEndpoint : public Endpoint {
 public:
  NatsEndpoint(const std::string& url, WorkerId self, Wire wire) : self_(self) {
    natsOptions* options = nullptr;
    check(natsOptions_Create(&options));
    check(natsOptions_SetURL(options, url.c_str()));
    check(natsOptions_SetAllowReconnect(options, false));
    if (wire == Wire::encrypted) {
      check(natsOptions_SetSecure(options, true));
      check(natsOptions_SkipServerVerification(options, true));
    }
    // Otherwise a thread of the library decides when to write.
    check(natsOptions_SetSendAsap(options, true));
    const auto attach = [](void** user, void* loop, natsConnection*, natsSock socket) {
      *user = loop;
      static_cast<NatsEndpoint*>(loop)->socket_ = socket;
      return NATS_OK;
    };
    const auto want_write = [](void* user, bool wanted) {
      static_cast<NatsEndpoint*>(user)->unwritten_ = wanted;
      return NATS_OK;
    };
    check(natsOptions_SetEventLoop(
        options, this, attach, [](void*, bool) { return NATS_OK; }, want_write,
        [](void*) { return NATS_OK; }));

    const Deadline server_up_by = Clock::now() + 10s;
    natsStatus status = NATS_OK;
    while ((status = natsConnection_Connect(&connection_, options)) != NATS_OK &&
           Clock::now() < server_up_by) {
      std::this_thread::sleep_for(50ms);
    }
    check(status);
    check(natsConnection_SubscribeSync(&inbox_, connection_, subject_of(self).c_str()));
    check(natsSubscription_SetPendingLimits(inbox_, -1, -1));
    write();
  }

  bool send(WorkerId peer, Bytes payload, Deadline deadline) override {
    constexpr int kMostUnwritten = 64 << 10;
    while (natsConnection_Buffered(connection_) >= kMostUnwritten) {
      if (!await_descriptor(socket_, POLLOUT, deadline)) return false;
      write();
    }
    return natsConnection_Publish(connection_, subject_of(peer).c_str(), payload.data(),
                                  static_cast<int>(payload.size())) == NATS_OK;
  }

  std::optional<Message> receive(Deadline deadline) override {
    natsMsg_Destroy(std::exchange(received_, nullptr));
    for (write(); !queued(); write()) {
      const auto events = static_cast<short>(unwritten_ ? POLLIN | POLLOUT : POLLIN);
      // The server drops a reader that falls too far behind.
      if (natsConnection_IsClosed(connection_)) std::this_thread::sleep_until(deadline);
      if (natsConnection_IsClosed(connection_) || !await_descriptor(socket_, events, deadline)) {
        return std::nullopt;
      }
      natsConnection_ProcessReadEvent(connection_);
    }
    check(natsSubscription_NextMsg(&received_, inbox_, 0));
    const std::string_view data(natsMsg_GetData(received_),
                                static_cast<std::size_t>(natsMsg_GetDataLength(received_)));
    return message_from_payload(as_bytes(data), self_);
  }

 private:
  void write() {
    if (unwritten_) natsConnection_ProcessWriteEvent(connection_);
  }

  [[nodiscard]] bool queued() const {
    int count = 0;
    return natsSubscription_GetPending(inbox_, &count, nullptr) == NATS_OK && count > 0;
  }

  WorkerId self_;
  natsSock socket_ = -1;
  std::atomic<bool> unwritten_ = false;  // The library's timer thread sets it too, for pings.
  natsConnection* connection_ = nullptr;
  natsSubscription* inbox_ = nullptr;
  natsMsg* received_ = nullptr;
};

// Returns the path of a key and its certificate, which last as long as this process.
std::string make_certificate() {
  std::string file = fmt::format("/proc/{}/fd/{}", getpid(), memfd_create("key", MFD_CLOEXEC));
  const std::string command =
      "openssl req -x509 -newkey ed25519 -nodes -subj /CN=bench -keyout - 2>/dev/null >" + file;
  if (std::system(command.c_str()) != 0) throw Failure("`openssl` could not make a certificate");
  return file;
}

class Nats : public System {
 public:
  Nats(std::vector<Address> hosts, Wire wire) : hosts_(std::move(hosts)), wire_(wire) {
    if (wire == Wire::encrypted && !hosts_.empty()) throw Failure("nats-tls runs on one host only");
  }

  [[nodiscard]] int stop_signal() const override { return SIGINT; }

  void start(Children& children, std::span<const MachineId> /*machines*/) override {
    std::vector<std::string> command{"nats-server", "--addr", "127.0.0.1", "--port",
                                     std::to_string(port_.number())};
    if (!hosts_.empty()) {
      // A server leaves out the route to itself.
      const std::uint16_t port = hosts_.front().port;
      std::set<std::string> routes;
      for (const Address& host : hosts_)
        routes.insert(fmt::format("nats://{}:{}", host.host, port));
      command.insert(command.end(), {"--cluster_name", "bench", "--cluster",
                                     fmt::format("nats://0.0.0.0:{}", port), "--routes",
                                     fmt::format("{}", fmt::join(routes, ","))});
    }
    if (wire_ == Wire::encrypted) {
      const std::string file = make_certificate();
      command.insert(command.end(), {"--tls", "--tlscert", file, "--tlskey", file});
    }
    spawn_program(children, command);
  }

  std::unique_ptr<Endpoint> open(WorkerId worker) override {
    return std::make_unique<NatsEndpoint>("nats://" + port_.address(), worker, wire_);
  }

 private:
  std::vector<Address> hosts_;
  Wire wire_;
  ReservedPort port_ = must(ReservedPort::reserve());
};

}  // namespace

std::unique_ptr<System> make_nats(const std::vector<Address>& hosts, Wire wire) {
  return std::make_unique<Nats>(hosts, wire);
}

}  // namespace hearsay::bench
