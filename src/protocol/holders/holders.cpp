#include "protocol/holders/holders.hpp"

namespace hearsay {

Holders::Holders(Context& context, const Roster& roster, const Residents& residents,
                 Sessions& sessions, const OriginClocks& clocks)
    : context_(context),
      roster_(roster),
      covers_(context, roster),
      tables_(context, roster, sessions, covers_),
      own_(context, roster, residents),
      nominations_(context, roster, residents, sessions, clocks, tables_, own_),
      late_reads_(context, residents),
      canvasses_(context, roster, sessions, clocks, tables_, own_, covers_),
      clerk_(context, roster, residents, sessions, tables_, canvasses_, covers_),
      interests_(context, roster, sessions, clocks, tables_, covers_, clerk_) {
  // An exact answer has what queries have taught since the last tick.
  canvasses_.before_answers = [this, &residents] {
    for (const auto& resident : residents) {
      if (resident->mailbox.header->learnt.any()) absorb(*resident);
    }
  };
  canvasses_.on_asked = std::bind_front(&LateReads::take, &late_reads_);
  interests_.on_deaf_clerk = [this](WorkerId subject) { unclaimed_.insert(subject); };
  late_reads_.on_read = std::bind_front(&Nominations::claim_soon, &nominations_);
}

void Holders::note_ask(AskId ask) {
  const std::size_t subject = ask % kAsksOfAKind;
  if (ask - subject != kAskedToCanvass) {
    if (ask < kAskIds) interests_.note(ask);
  } else if (subject < context_.columns && context_.ready()) {
    clerk_.canvass_soon(static_cast<WorkerId>(subject));
  }
}

void Holders::tick() {
  nominations_.tick();
  late_reads_.tick();
  interests_.tick();
  roster_version_ = ~roster_.version();
  review_covers();
  canvasses_.tick();
  clerk_.tick();
  are_claims_due_ = !unclaimed_.empty();
}

// To an agent that is far behind, every clerk seems deaf. So these get only what answers leave of
// one turn's share in each tick.
void Holders::take_own_claims() {
  constexpr std::size_t kLooksAtOnce = 64;
  Turn::Share share = context_.turn.share(Service::holders);
  while (!unclaimed_.empty() && share.has_time()) {
    std::size_t looks = 0;
    while (looks < kLooksAtOnce && !unclaimed_.empty()) {
      const auto next = unclaimed_.upper_bound(last_claimed_);
      last_claimed_ =
          unclaimed_.extract(next != unclaimed_.end() ? next : unclaimed_.begin()).value();
      canvasses_.take_own_claims(last_claimed_);
      looks += own_.looks_for_answer();
    }
    share.note_looks(looks);
  }
}

void Holders::update() {
  if (std::exchange(are_claims_due_, false)) take_own_claims();
  review_covers();
}

void Holders::review_covers() {
  if (std::exchange(roster_version_, roster_.version()) == roster_.version()) return;
  covers_.review(!interests_.is_idle() || !clerk_.is_idle() || !canvasses_.is_idle());
}

bool Holders::fill(Session& session) {
  const std::array left{nominations_.fill(session), interests_.fill(session),
                        canvasses_.fill(session), clerk_.fill(session)};
  return std::ranges::count(left, true) != 0;
}

void Holders::on_record(Session& session, Record type, Reader& in) {
  switch (type) {
    case Record::nomination:
      return nominations_.on_nomination(session.peer, in);
    case Record::claim:
      return nominations_.on_claims(session.peer, in);
    case Record::canvass:
      return canvasses_.on_question(session, in);
    case Record::canvass_answer:
      return canvasses_.on_answer(session.peer, in);
    case Record::standings:
      return interests_.on_standings(session.peer, in);
    default:
      while (!in.empty()) {
        if (const Wish wish = Wish::take(in); in.ok()) clerk_.take(session.peer, wish);
      }
  }
}

void Holders::on_reset(MachineId machine) {
  nominations_.on_reset(machine);
  canvasses_.on_reset(machine);
  clerk_.on_reset(machine);
  interests_.on_reset(machine);
}

}  // namespace hearsay
