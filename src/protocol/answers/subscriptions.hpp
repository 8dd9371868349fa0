// What one machine says to all travels down a tree. Each machine asks one neighbour for each other
// machine's words, so they reach it once. The tree follows the routes, and may lose anything.
#pragma once

#include "protocol/routing/routes.hpp"

namespace hearsay {

class Subscriptions {
 public:
  Subscriptions(Context& context, const Links& links, const Routes& routes)
      : context_(context), links_(links), routes_(routes) {}

  void on_subscription(Link& link, Reader& in);
  void note_bulletin(MachineId origin) { entry_for(origins_, origin).received_at = context_.now; }
  void tick(unsigned phase);
  // Call each turn, after the routes are up to date.
  void update();

  // Visits the links that have asked for this origin and have room, except `from`.
  template <class Visit>
  void for_each_subscriber(MachineId origin, const Link* from, Visit visit) {
    if (neighbours_version_ != links_.neighbours_version()) collate();
    for_each_bit(entry_for(origins_, origin).subscribers, [&](std::size_t place) {
      Link& link = *links_.neighbours()[place];
      if (&link != from && link.control.size() <= kMaxControlBytes) visit(link);
    });
  }

 private:
  static constexpr std::size_t kMaxControlBytes = 256 << 10;

  struct Origin {
    std::uint64_t subscribers = 0;  // As places in `Links::neighbours`.
    Time received_at = 0;
  };

  [[nodiscard]] std::uint64_t sources_of(MachineId machine);
  void subscribe();
  void collate();

  Context& context_;
  const Links& links_;
  const Routes& routes_;
  std::vector<Origin> origins_;
  std::optional<std::uint64_t> neighbours_version_;  // Empty while the subscribers are out of date.
  std::uint64_t routes_version_ = 0;
  Time subscribed_at_ = 0;
  std::vector<std::uint64_t> wanted_;
};

}  // namespace hearsay
