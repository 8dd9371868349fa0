// Brings every machine's latest edition of something to every other, without sending it on every
// link. Neighbours offer each other tags, in a byte or two each, and a machine asks one of those
// that offer what it lacks. So an edition gets through by any way that works.
#pragma once

#include "protocol/links/links.hpp"

namespace hearsay {

class Offers {
 public:
  struct Kind {
    OfferBook Link::*book;
    Record offers;
    Record asks;
  };

  Offers(const MachineContext& context, const Links& links, Kind kind)
      : context_(context), links_(links), kind_(kind) {}

  // This machine has a later edition of that one's.
  void note_edition(MachineId machine, EditionTag tag);
  // It was malformed, and must not be passed on.
  void forget(MachineId machine) { held_.remove(machine); }
  // The link has brought its peer's edition, whether that was asked for or not.
  void note_arrival(Link& link, MachineId machine) const;
  // The peer has the edition here.
  void note_shared(Link& link, MachineId machine) const { book_of(link).untold.remove(machine); }
  // It is to get that edition unasked, in place of an offer.
  void give(Link& link, MachineId machine) const {
    book_of(link).untold.remove(machine);
    book_of(link).owed.add(machine);
  }

  // Offers what is untold, of those machines or of all. Returns the bytes.
  std::size_t put_offers(Link& link, const MachineBits* machines = nullptr);
  // Returns whether any is of an edition that this machine may lack.
  bool on_offers(Link& link, Reader& in) const;
  // Asks for what is offered and `is_wanted`. Call it often, since an ask that is held up is made
  // again on another link.
  void ask(const std::function<bool(MachineId)>& is_wanted);
  void on_asks(Link& link, Reader& in) const;
  // Calls `put` on what the link is owed, for as long as it has room.
  void answer(Link& link, const std::function<void(MachineId)>& put) const;

  [[nodiscard]] const MachineBits& held() const { return held_; }
  [[nodiscard]] OfferBook& book_of(Link& link) const;

 private:
  [[nodiscard]] bool matches(MachineId machine, EditionTag offer) const;

  const MachineContext& context_;
  const Links& links_;
  Kind kind_;
  std::vector<EditionTag> tags_;
  MachineBits held_;
  MachineBits chosen_;
  MachineBits awaited_;
};

}  // namespace hearsay
