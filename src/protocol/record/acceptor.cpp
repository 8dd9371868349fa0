#include "protocol/record/acceptor.hpp"

#include "protocol/record/history.hpp"
#include "protocol/record/quorum.hpp"

namespace hearsay::consensus {

Voice Acceptor::voice() const {
  return {file_.life(), file_.disk(), is_file_ahead(record_, world_)};
}

void Acceptor::on_bid(MachineId leader, Bid bid) {
  if (bid.entry > record_.entry + 1) {
    early_ = {leader, std::move(bid)};
    return;
  }
  if (!is_next(record_, bid.entry, bid.follows)) return;
  const bool has_value = !bid.value.empty();
  if (has_value) {
    const std::optional<RecordEntry> entry = decode_entry(bid.value);
    if (!entry || !is_next(record_, entry->number, entry->follows)) return;
  }
  if (pledge_.entry != bid.entry) pledge_ = {.entry = bid.entry};
  if (bid.ballot < pledge_.promised)
    return world_.send(leader, Outbid{bid.ballot, pledge_.promised});

  const bool is_new = bid.ballot != (has_value ? pledge_.accepted : pledge_.promised);
  Vote vote{bid.ballot, has_value, file_.has_strays(), voice()};
  pledge_.promised = bid.ballot;
  if (has_value) {
    pledge_.accepted = bid.ballot;
    pledge_.value = std::move(bid.value);
  } else {
    vote.accepted = pledge_.accepted;
    vote.value = pledge_.value;
  }
  if (is_new || pledge_write_ == 0) pledge_write_ = file_.note_pledge();
  voted_at_ = world_.now();
  bidder_ = leader;
  owed_[leader] = {pledge_write_, std::move(vote)};
}

// What is not yet synced can only make the reply more cautious.
void Acceptor::on_query(MachineId asker, const Query& query) {
  const EntryNumber highest = holds_value() ? pledge_.entry : record_.entry;
  world_.send(asker, Reply{query.nonce, record_.mark, highest, voice()});
}

void Acceptor::update() {
  if (pledge_.entry != 0 && pledge_.entry <= record_.entry) {
    pledge_ = {};
    owed_.clear();
  }
  if (early_ && early_->second.entry <= record_.entry + 1) {
    auto [leader, bid] = *std::exchange(early_, std::nullopt);
    on_bid(leader, std::move(bid));
  }
  std::erase_if(owed_, [&](const auto& owed) {
    if (!file_.has_synced(owed.second.write)) return false;
    world_.send(owed.first, owed.second.vote);
    return true;
  });
}

bool Acceptor::is_left_waiting(Time phase_time) const {
  return holds_value() && world_.now() - voted_at_ > 2 * kRetryGap + 3 * phase_time;
}

Time Acceptor::rival_heard_at() const {
  return pledge_.entry > record_.entry && bidder_ != world_.self() ? voted_at_ : kLongAgo;
}

}  // namespace hearsay::consensus
