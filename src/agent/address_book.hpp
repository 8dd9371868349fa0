// Where to dial each machine. For the loop's thread.
#pragma once

#include "agent/log.hpp"
#include "agent/resolver.hpp"

namespace hearsay::agent {

// Every dial looks its name up afresh, so that a machine that moves is found. But the last answer
// is kept, and serves when the resolver fails or is slow (as in RFC 8767). The order of a name's
// addresses is kept too, with those that failed last, since a dial may be given up before it has
// reached the second.
//
// A machine that stays away is dialled for as long as it is in the fleet, so its name is looked up
// ever less often. One that returns need not wait for that, since it dials too.
class AddressBook {
 public:
  // How long a dial waits for a lookup, if there is an earlier answer.
  static constexpr Time kLookupTimeout = 50 * kMillisecond;
  // The C library reports only the last source that nsswitch.conf has, so an outage of the name
  // server can look like a name that is gone. That is believed once dials have failed this long.
  static constexpr Time kGoneAfter = 600 * kSecond;

  AddressBook(Resolver& resolver, Log& log) : resolver_(resolver), log_(log) {}

  // Starts a lookup, unless one is under way or is not yet due. `name` is as in the fleet file,
  // with its port.
  void refresh(const std::string& name, Time now);
  // From when a dial should go ahead with `addresses`.
  [[nodiscard]] Time ready_at(const std::string& name) const;
  // The most promising first. Empty if no lookup has succeeded yet.
  [[nodiscard]] const SocketAddresses& addresses(const std::string& name) const;
  void note_failure(const std::string& name, const SocketAddress& address);
  // Whoever answered there is not the machine that was meant, or not fit to be linked with.
  void note_stranger(const std::string& name, const SocketAddress& address);
  // A dial has led to the machine that was meant.
  void note_success(const std::string& name) { entries_.at(name).sought_since.reset(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  void forget_if(const std::function<bool(const std::string&)>& is_needless) {
    std::erase_if(entries_,
                  [&](const auto& one) { return !one.second.asked_at && is_needless(one.first); });
  }

 private:
  struct Entry {
    SocketAddresses addresses;
    std::optional<Time> asked_at;      // While a lookup is under way.
    bool failing = false;              // The last lookup failed.
    Time denied_since = kEndOfTime;    // Each since has said that there is no such name,
    bool is_gone = false;              // and that is `kGoneAfter` ago.
    std::optional<Time> sought_since;  // The first of a run of dials that have all failed.
    Time next_lookup_at = 0;
  };

  void take(Entry& entry, const Resolver::Answer& answer);

  Resolver& resolver_;
  Log& log_;
  std::map<std::string, Entry> entries_;  // Lookups under way point at them.
};

}  // namespace hearsay::agent
