// All of an agent's connections: dialling, accepting, handshakes and their limits.
#pragma once

#include <set>
#include <unordered_map>

#include "agent/address_book.hpp"
#include "agent/connection.hpp"
#include "agent/listener.hpp"
#include "protocol/host.hpp"

namespace hearsay::agent {

// Called only from `Connections::handle` and `Connections::tend`. It may make any other call on the
// links.
class LinkEvents {
 public:
  virtual ~LinkEvents() = default;
  virtual void on_connected(LinkId link) = 0;
  virtual void on_bytes(LinkId link, Bytes bytes) = 0;
  virtual void on_closed(LinkId link) = 0;
  virtual void on_refused() = 0;
};

// For the loop's thread. The calls shared with `Host` mean the same.
class Connections {
 public:
  // Smaller tokens in the poller are not for this class.
  static constexpr std::uint64_t kFirstToken = 16;
  // Accepted connections that have not yet proved that they hold a key.
  static constexpr std::size_t kMaxStrangers = 128;
  static constexpr Time kHandshakeTime = 5 * kSecond;

  Connections(const os::Poller& poller, TlsContext tls, Resolver& resolver, Log& log,
              LinkEvents& events);

  Result<> listen(const SocketAddresses& addresses) { return listener_.listen(addresses); }
  void stop_listening() { listener_.close(); }
  // Closes every socket, and ends all use of OpenSSL. No other call may follow.
  void shut_down();
  // Also closes the links that were made with a key that is gone.
  void set_keys(std::span<const Key> keys);

  // Lets go of what it knows of the addresses that this fleet no longer has.
  void follow(const Fleet& fleet);

  LinkId dial(const MachineEntry& machine);
  [[nodiscard]] Time dial_answered_in(LinkId id) const;
  void confirm_dial(LinkId id);
  void write(LinkId id, Bytes bytes);
  void flush(LinkId id);
  [[nodiscard]] std::size_t unsent(LinkId id) const;
  [[nodiscard]] std::size_t untransmitted(LinkId id) const;
  void close(LinkId id);

  // Does a bounded amount of work for an event of the poller.
  void handle(const epoll_event& event);
  // Call after each batch of events, and by `next_tending` at the latest.
  void tend(Time now);
  [[nodiscard]] Time next_tending() const;

 private:
  enum class Stage : std::uint8_t { resolving, connecting, shaking_hands, open };

  struct Link {
    Stage stage = Stage::resolving;
    std::unique_ptr<Connection> connection;
    std::string peer;  // For the log.
    Time since = 0;    // When it was dialled or accepted, or last tried a new address.
    Time time_in_backlog = 0;
    Time dialled_at = 0;
    Time answered_in = 0;
    // Of a dial, until it is confirmed: any agent with the key can finish a handshake.
    std::string name;
    SocketAddresses addresses;  // The one being tried is last, and the next is before it.
  };

  void connect_resolved(Time now);
  void try_next_address(LinkId id, Link& link);
  void abandon_address(Link& link);
  void note_refusal(const Link& link, int error);
  void erase(LinkId id);
  void accept_some();
  bool make_room_for_stranger(Time now);
  void pause_accepting(Time until);
  void read(LinkId id, Link& link);
  void lose(LinkId id);
  void sweep(Time now);
  [[nodiscard]] Connection* open_connection(LinkId id) const;

  const os::Poller& poller_;
  TlsContext tls_;
  AddressBook book_;
  Log& log_;
  LinkEvents& events_;
  Listener listener_;
  const std::unique_ptr<Connection::Scratch> scratch_;

  std::unordered_map<LinkId, Link> links_;
  std::set<LinkId> strangers_;  // Ids rise, so the first is the oldest.
  std::set<LinkId> resolving_;
  std::set<LinkId> lost_;          // Gone, but not yet reported.
  std::optional<LinkId> reading_;  // While its bytes are handed on.
  // By name: the dials that connected but stalled, since the last that opened.
  std::map<std::string, unsigned> stalls_;
  std::map<std::string, unsigned> refusals_;
  LinkId next_id_ = kFirstToken + 1;
  unsigned handshake_steps_ = 0;  // In this batch of events.
  Time paused_until_ = kEndOfTime;
  Time next_sweep_ = 0;
};

}  // namespace hearsay::agent
