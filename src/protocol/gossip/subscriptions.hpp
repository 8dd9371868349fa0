// What one machine says to all travels down a tree. Each machine asks one neighbour for each other
// machine's words, so they reach it once. The tree follows the routes, and may lose anything.
#pragma once

#include "protocol/routing/routes.hpp"

namespace hearsay {

inline void put_subscription(Buffer& out, ConstMasks machines) {
  put_record(out, Record::subscription, [&] { out.append(std::as_bytes(machines)); });
}

class Subscriptions {
 public:
  Subscriptions(Context& context, const Links& links, const Routes& routes)
      : context_(context), links_(links), routes_(routes) {}

  void on_subscription(Link& link, Reader& in);
  void tick();
  // Call each turn, after the routes are up to date.
  void update();

  [[nodiscard]] static bool has_room(const Link& link) {
    return link.control.size() <= link.control_limit;
  }
  // Visits the links that have asked for this origin and have room, except `from`.
  template <class Visit>
  void for_each_subscriber(MachineId origin, const Link* from, Visit visit) {
    if (neighbours_version_ != links_.neighbours_version()) collate();
    for_each_bit(entry_for(subscribers_, origin), [&](std::size_t place) {
      Link& link = *links_.neighbours()[place];
      if (&link != from && has_room(link)) visit(link);
    });
  }

 private:
  [[nodiscard]] std::uint64_t sources_of(MachineId machine) const;
  void subscribe();
  void collate();

  Context& context_;
  const Links& links_;
  const Routes& routes_;
  std::vector<std::uint64_t> subscribers_;           // By origin, as places in `Links::neighbours`.
  std::optional<std::uint64_t> neighbours_version_;  // Empty while the subscribers are out of date.
  std::uint64_t routes_version_ = 0;
  Time subscribed_at_ = 0;
  bool has_lacked_room_ = false;
  std::vector<std::uint64_t> wanted_;
};

}  // namespace hearsay
