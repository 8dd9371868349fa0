#include "agent/address_book.hpp"

#include <algorithm>

namespace hearsay::agent {
namespace {

constexpr Time kEagerFor = 2 * kSecond;
constexpr Time kLongestPause = 5 * kSecond;

}  // namespace

void AddressBook::refresh(const std::string& name, Time now) {
  Entry& entry = entries_[name];
  if (entry.asked_at || (entry.sought_since && now < entry.next_lookup_at)) return;
  // Dials also cease when the other machine's own has got through.
  if (!entry.sought_since || now - entry.next_lookup_at > 2 * kLongestPause) {
    entry.sought_since = now;
    entry.denied_since = kEndOfTime;
    entry.is_gone = false;
  }
  entry.next_lookup_at = now + std::min((now - *entry.sought_since - kEagerFor) / 4, kLongestPause);
  entry.asked_at = now;
  resolver_.ask(name, [this, &entry](const Resolver::Answer& answer) { take(entry, answer); });
}

void AddressBook::take(Entry& entry, const Resolver::Answer& answer) {
  const Time asked_at = *std::exchange(entry.asked_at, std::nullopt);
  const bool was_failing = std::exchange(entry.failing, !answer);
  const bool is_denied = !answer && is_unknown_name(answer.error());
  entry.denied_since = is_denied ? std::min(entry.denied_since, asked_at) : kEndOfTime;
  entry.is_gone = is_denied && asked_at - entry.denied_since >= kGoneAfter;
  if (!answer) {
    if (was_failing) return;
    return log_.warn(answer.error().message() +
                     (entry.addresses.empty() ? "" : "; dialling its last known addresses"));
  }
  // New addresses come first, in the resolver's order. The others keep theirs.
  const SocketAddresses known = std::exchange(entry.addresses, *answer);
  std::ranges::stable_sort(entry.addresses, {}, [&](const SocketAddress& address) {
    const auto found = std::ranges::find(known, address);
    return found == known.end() ? -1 : found - known.begin();
  });
}

Time AddressBook::ready_at(const std::string& name) const {
  const Entry& entry = entries_.at(name);
  if (!entry.asked_at) return 0;
  return entry.addresses.empty() ? kEndOfTime : *entry.asked_at + kLookupTimeout;
}

const SocketAddresses& AddressBook::addresses(const std::string& name) const {
  return entries_.at(name).addresses;
}

// The last answer is kept only in the hope that the machine is still there.
void AddressBook::note_stranger(const std::string& name, const SocketAddress& address) {
  Entry& entry = entries_.at(name);
  if (entry.failing) std::erase(entry.addresses, address);
}

void AddressBook::note_failure(const std::string& name, const SocketAddress& address) {
  Entry& entry = entries_.at(name);
  // The name is gone and so is the machine. Its address may soon be a stranger's.
  if (entry.is_gone) std::erase(entry.addresses, address);
  std::ranges::stable_partition(entry.addresses,
                                [&](const SocketAddress& other) { return other != address; });
}

}  // namespace hearsay::agent
