// The part of `Holders` that makes the claims for which a subject's agent has asked.
#include "protocol/holders/holders.hpp"

namespace hearsay {
namespace {

// A regular bulletin comes sooner, unless the machine is very short of CPU.
constexpr Time kLongestDeferral = 5 * kTick;

}  // namespace

void Holders::preview_own(const HolderClaim& claim) {
  if (tables_.preview(claim)) previews_.push_back(claim);
}

// A preview is lost with its nominee or any relay, and the next comes only with the next event. But
// messages bring that knowledge here by all ways at once, so a worker here can be named meanwhile.
void Holders::stand_in_for_previews() {
  const ViewHeader& view = *context_.view.header;
  takes_previews_ = has_previews(context_) && !view.lacks_previews.load(std::memory_order_relaxed);
  if (!takes_previews_) return;
  // Until then, what rises is most likely the event that is shown.
  const Time spreading = std::max(view.event_resolution.load() / 2, 2 * announcement_gap(context_));
  for (std::size_t word = 0; word < risen_.blocks(); ++word) {
    risen_.drain(word, [&](WorkerId subject) {
      const Preview& preview = context_.view.preview(subject).peek();
      if (context_.now - preview.holding.since() < spreading) return;
      const Stamp shown = std::max(tables_.best(subject),
                                   Stamp{preview.subject_incarnation, preview.holding.event});
      gather(subject, false, shown);
      if (candidates_.empty()) return;
      const HolderClaim& first = candidates_.front();
      if (Stamp{first.subject_incarnation, first.holding.event} > shown) tables_.preview(first);
    });
  }
}

// A preview goes at once. A claim for the tables waits, so that the message will have been read.
void Holders::nominate(WorkerId subject, Cue cue) {
  if (has_previews(context_)) {
    gather(subject, false, tables_.best(subject));
    if (!candidates_.empty()) preview_own(candidates_.front());
  }
  if (cue == Cue::preview) {
    // The nomination that was for the tables may have been lost.
    const Tables::Progress& progress = tables_.progress(subject);
    if (progress.is_previewed && progress.is_wide &&
        context_.now - progress.improved_at[0] <
            context_.tuning.answers.claim_gap_for_all + kLongestDeferral) {
      return;
    }
    cue = Cue::more;
  }
  const auto earlier = std::ranges::find(nominated_, subject, &std::pair<WorkerId, Cue>::first);
  if (earlier == nominated_.end()) {
    nominated_.emplace_back(subject, cue);
  } else {
    earlier->second = cue;
  }
}

void Holders::announce_nominated(HolderClaim claim, Cue cue) {
  claim.cue = cue;
  tables_.take_cue(claim);
  outgoing_.push_back(claim);
  if (has_previews(context_) &&
      2 * outgoing_.size() < context_.tuning.answers.claims_per_bulletin) {
    deferred_until_ =
        std::min(deferred_until_, context_.now + context_.policy.claims.period(kLongestDeferral));
  } else {
    has_news_ = true;
  }
}

void Holders::answer_nomination(WorkerId subject, Cue cue) {
  gather(subject, true, tables_.best(subject));
  if (candidates_.empty()) return;
  const HolderClaim& first = candidates_.front();
  if (has_previews(context_) && cue == Cue::last) preview_own(first);
  if (!has_room()) return;
  const auto is_beaten = [&](const HolderClaim& other) {
    return other.subject_incarnation == first.subject_incarnation &&
           other.holding.send_count <= first.holding.send_count;
  };
  if (std::ranges::all_of(candidates_, is_beaten) && tables_.place_in_lead(first))
    return announce_nominated(first, cue);
  tables_.settle(subject);
  for (const HolderClaim& candidate : candidates_) {
    const bool changes_cue =
        &candidate == &first && tables_.progress(subject).is_previewed == (cue == Cue::last);
    if (!has_room() || (!changes_cue && tables_.rank(candidate) != Rank::top)) continue;
    tables_.place(candidate);
    announce_nominated(candidate, cue);
  }
}

void Holders::answer_nominations() {
  place_offers();
  for (const auto& [subject, cue] : nominated_) answer_nomination(subject, cue);
  nominated_.clear();
}

}  // namespace hearsay
