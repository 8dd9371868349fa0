#include "agent/connections.hpp"

#include <fmt/core.h>

#include "os/clock.hpp"

namespace hearsay::agent {
namespace {

constexpr std::uint64_t kListenerToken = Connections::kFirstToken;
// A step of a handshake takes a few tenths of a millisecond, so only a few are done in each turn
// of the loop. A handshake has two steps, so half as many connections are accepted.
constexpr unsigned kStepsPerBatch = 8;
constexpr unsigned kHellosPerBatch = kStepsPerBatch / 2;
// A caller that has named no key costs little, and a peer may be waiting behind thousands.
constexpr unsigned kAcceptsPerBatch = 64;
// A stranger is not evicted sooner. Otherwise a crowd of honest diallers could evict each other
// for ever; this way the rest wait in the kernel's backlog. An honest one names its key at once,
// and then needs a round trip. The first grace runs in the backlog too, or idle callers would each
// use it up in turn.
constexpr Time kGraceToNameKey = 100 * kMillisecond;
constexpr Time kGraceToFinish = kSecond;
constexpr Time kAcceptRetry = 20 * kMillisecond;
constexpr Time kSweepEvery = kSecond;
// A dial has stalled if the other end's kernel answered its first packet, but has not acknowledged
// the padded handshake in this time. Once may be a cut, or loss.
constexpr Time kStalledAfter = 100 * kMillisecond;
constexpr unsigned kStallsToLog = 2;
// A few seconds' worth, since machines start in any order.
constexpr unsigned kRefusalsToLog = 10;

}  // namespace

Connections::Connections(const os::Poller& poller, TlsContext tls, Resolver& resolver, Log& log,
                         LinkEvents& events)
    : poller_(poller),
      tls_(std::move(tls)),
      book_(resolver, log),
      log_(log),
      events_(events),
      listener_(poller, kListenerToken),
      scratch_(std::make_unique_for_overwrite<Connection::Scratch>()) {}

void Connections::shut_down() {
  listener_.close();
  links_.clear();
  const TlsContext ended = std::move(tls_);
}

void Connections::set_keys(std::span<const Key> keys) {
  tls_.set_keys(keys);
  std::vector<LinkId> revoked;
  for (const auto& [id, link] : links_) {
    if (!link.connection) continue;
    const auto& key = link.connection->tls().key();
    if (key && !tls_.accepts(*key)) revoked.push_back(id);
  }
  for (const LinkId id : revoked) lose(id);
}

void Connections::follow(const Fleet& fleet) {
  if (book_.size() <= 2 * fleet.machines.size()) return;
  std::set<std::string_view> needed;
  for (const MachineEntry& machine : fleet.machines) {
    if (!machine.removed) needed.insert(machine.address);
  }
  for (const auto& [id, link] : links_) needed.insert(link.name);
  book_.forget_if([&](const std::string& name) { return !needed.contains(name); });
  for (auto* counts : {&stalls_, &refusals_})
    std::erase_if(*counts, [&](const auto& one) { return !needed.contains(one.first); });
}

LinkId Connections::dial(const MachineEntry& machine) {
  const LinkId id = next_id_++;
  const Time now = os::now();
  links_[id] = {.peer = fmt::format("machine {} at {}", machine.name, machine.address),
                .since = now,
                .dialled_at = now,
                .name = machine.address};
  resolving_.insert(id);
  book_.refresh(machine.address, now);
  connect_resolved(now);
  return id;
}

Time Connections::dial_answered_in(LinkId id) const {
  const auto found = links_.find(id);
  return found != links_.end() ? found->second.answered_in : 0;
}

void Connections::confirm_dial(LinkId id) {
  const auto found = links_.find(id);
  if (found == links_.end() || found->second.name.empty()) return;
  found->second.addresses = SocketAddresses();
  book_.note_success(found->second.name);
  refusals_[found->second.name] = kRefusalsToLog;
}

// Says once why a machine has never been reached, since that may be a mistake in the set-up.
void Connections::note_refusal(const Link& link, int error) {
  unsigned& count = refusals_[link.name];
  if (count == kRefusalsToLog || ++count < kRefusalsToLog) return;
  log_.info(fmt::format("cannot yet connect to {} ({}): {}", link.peer,
                        link.addresses.back().to_string(), std::system_category().message(error)));
}

void Connections::connect_resolved(Time now) {
  for (auto next = resolving_.begin(); next != resolving_.end();) {
    const LinkId id = *next++;
    Link& link = links_.at(id);
    if (now < book_.ready_at(link.name)) continue;
    const SocketAddresses& addresses = book_.addresses(link.name);
    link.addresses.assign(addresses.rbegin(), addresses.rend());
    try_next_address(id, link);
  }
}

void Connections::try_next_address(LinkId id, Link& link) {
  resolving_.erase(id);
  abandon_address(link);
  link.stage = Stage::connecting;
  link.since = os::now();
  for (; !link.addresses.empty(); link.addresses.pop_back()) {
    os::Descriptor socket = start_connecting(link.addresses.back());
    if (!socket) {
      if (errno == EMFILE || errno == ENFILE) {
        log_.warn(os::refused("dial", link.peer).value().detail);
      } else {
        note_refusal(link, errno);
      }
      continue;
    }
    auto made = Connection::make(std::move(socket), TlsStream::Role::dialler, tls_, poller_, id);
    if (!made) continue;
    link.connection = std::move(*made);
    return;
  }
  lose(id);
}

// Ends a dial's try at one address, if it has one under way, and remembers how that went.
void Connections::abandon_address(Link& link) {
  if (!link.connection || link.addresses.empty()) return;
  const bool stalled = link.stage == Stage::shaking_hands &&
                       os::now() - link.since >= kStalledAfter &&
                       has_unacknowledged(link.connection->socket());
  if (stalled && ++stalls_[link.name] == kStallsToLog) {
    log_.warn(link.peer +
              " takes connections, but large packets to it are lost, so the link is down: check "
              "the MTU along the path, and that no firewall drops ICMP");
  }
  book_.note_failure(link.name, link.addresses.back());
  link.addresses.pop_back();
  link.connection.reset();
}

void Connections::erase(LinkId id) {
  const auto found = links_.find(id);
  if (found == links_.end()) return;
  abandon_address(found->second);
  links_.erase(found);
  resolving_.erase(id);
}

Connection* Connections::open_connection(LinkId id) const {
  const auto found = links_.find(id);
  const bool open = found != links_.end() && found->second.stage == Stage::open;
  return open ? found->second.connection.get() : nullptr;
}

void Connections::write(LinkId id, Bytes bytes) {
  if (Connection* connection = open_connection(id)) connection->write(bytes);
}

void Connections::flush(LinkId id) {
  Connection* connection = open_connection(id);
  if (connection != nullptr && !connection->flush()) lose(id);
}

std::size_t Connections::unsent(LinkId id) const {
  const Connection* connection = open_connection(id);
  return connection != nullptr ? connection->unsent() : 0;
}

std::size_t Connections::untransmitted(LinkId id) const {
  const Connection* connection = open_connection(id);
  return connection != nullptr ? connection->unsent() + untransmitted_bytes(connection->socket())
                               : 0;
}

// A dial that is closed over what it has just brought, and was never confirmed, has been refused.
void Connections::close(LinkId id) {
  if (const auto found = links_.find(id);
      reading_ == id && found != links_.end() && !found->second.addresses.empty())
    book_.note_stranger(found->second.name, found->second.addresses.back());
  erase(id);
  lost_.erase(id);
}

// A connection that never finished its handshake was not reported, so its end is not either.
void Connections::lose(LinkId id) {
  erase(id);
  if (strangers_.erase(id) == 0) lost_.insert(id);
}

void Connections::handle(const epoll_event& event) {
  const LinkId id = event.data.u64;
  if (id == kListenerToken) return accept_some();
  const auto found = links_.find(id);
  if (found == links_.end()) return;
  Link& link = found->second;
  // The poller is level-triggered, so what is skipped here comes up again.
  if (link.stage != Stage::open && ++handshake_steps_ > kStepsPerBatch) return;
  if (link.stage == Stage::connecting) {
    if (const int error = connect_error(link.connection->socket()); error != 0) {
      note_refusal(link, error);
      return try_next_address(id, link);
    }
    link.stage = Stage::shaking_hands;
    if (link.answered_in == 0) link.answered_in = os::now() - link.dialled_at;
  }
  if ((event.events & EPOLLOUT) != 0 && !link.connection->on_writable()) return lose(id);
  if (event.events != EPOLLOUT) read(id, link);
}

// Any `LinkEvents` callback may close the link, so `link` is not used after one.
void Connections::read(LinkId id, Link& link) {
  const auto plain = link.connection->read(*scratch_);
  if (!plain) {
    if (plain.error().code != Errc::closed) {
      const bool refused = link.stage != Stage::open;
      log_.warn(fmt::format("{} {} ({})", link.peer,
                            refused ? "does not share a key with this agent" : "sent damaged bytes",
                            plain.error().detail));
      if (refused) events_.on_refused();
    }
    return lose(id);
  }
  if (link.stage != Stage::open && link.connection->tls().established()) {
    link.stage = Stage::open;
    stalls_.erase(link.name);
    strangers_.erase(id);
    events_.on_connected(id);
    if (!links_.contains(id)) return;
  }
  // Part of a record shows that the link works, too.
  if (open_connection(id) == nullptr) return;
  reading_ = id;
  events_.on_bytes(id, *plain);
  reading_.reset();
}

void Connections::pause_accepting(Time until) {
  listener_.set_paused(true);
  paused_until_ = until;
}

bool Connections::make_room_for_stranger(Time now) {
  const auto oldest = std::ranges::find_if(strangers_, [&](LinkId id) {
    const Link& link = links_.at(id);
    if (link.connection->tls().key()) return now - link.since >= kGraceToFinish;
    return now - link.since + link.time_in_backlog >= kGraceToNameKey;
  });
  if (oldest == strangers_.end()) return false;
  lose(*oldest);
  return true;
}

void Connections::accept_some() {
  const Time now = os::now();
  for (unsigned count = 0, hellos = 0; count < kAcceptsPerBatch && hellos < kHellosPerBatch;
       ++count) {
    if (strangers_.size() >= kMaxStrangers && !make_room_for_stranger(now)) {
      return pause_accepting(now + kAcceptRetry);
    }
    SocketAddress peer;
    os::Descriptor socket = listener_.accept(peer);
    if (!socket) {
      if (errno == EAGAIN || errno == ECONNABORTED) return;
      log_.warn(os::refused("accept", "a connection").value().detail);
      if (!make_room_for_stranger(now)) pause_accepting(now + kAcceptRetry);
      return;
    }
    const LinkId id = next_id_++;
    auto made = Connection::make(std::move(socket), TlsStream::Role::acceptor, tls_, poller_, id);
    if (!made) continue;
    const Time waited = time_in_backlog((*made)->socket()).count();
    strangers_.insert(id);
    // At once, since its grace may be over.
    read(id, links_[id] = {Stage::shaking_hands, std::move(*made), peer.to_string(), now, waited});
    if (links_.contains(id) && !links_.at(id).connection->tls().key()) continue;
    ++hellos;
    ++handshake_steps_;
  }
}

void Connections::sweep(Time now) {
  next_sweep_ = now + kSweepEvery;
  std::vector<LinkId> late;
  for (auto& [id, link] : links_) {
    const bool has_other_address = link.stage == Stage::connecting && link.addresses.size() > 1;
    if (link.stage == Stage::open) {
      link.connection->trim();
    } else if (now - link.since >= (has_other_address ? kSweepEvery / 2 : kHandshakeTime)) {
      late.push_back(id);
    }
  }
  for (const LinkId id : late) try_next_address(id, links_.at(id));
}

void Connections::tend(Time now) {
  handshake_steps_ = 0;
  if (now >= paused_until_) {
    paused_until_ = kEndOfTime;
    listener_.set_paused(false);
  }
  connect_resolved(now);
  if (now >= next_sweep_) sweep(now);
  // A report may lead to a dial that fails at once, and that is left for the next call.
  const LinkId end = next_id_;
  while (!lost_.empty() && *lost_.begin() < end) {
    events_.on_closed(lost_.extract(lost_.begin()).value());
  }
}

Time Connections::next_tending() const {
  Time next = lost_.empty() ? std::min(next_sweep_, paused_until_) : 0;
  for (const LinkId id : resolving_) next = std::min(next, book_.ready_at(links_.at(id).name));
  return next;
}

}  // namespace hearsay::agent
