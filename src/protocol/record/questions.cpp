#include "protocol/record/questions.hpp"

namespace hearsay::consensus {

Questions::Round Questions::ask(Time deadline) {
  wanted_until_ = std::max(wanted_until_, deadline);
  return wanted_ = begun_ + 1;
}

void Questions::on_reply(MachineId witness, const Reply& reply) {
  if (!is_asking_ || reply.nonce != nonce_) return;
  // A life's first reply is kept, since a busy record could outrun every later one.
  const auto [kept, is_new] = replies_.try_emplace(witness, reply);
  const bool is_useless =
      kept->second.highest <= record_.entry && !history_.has_had(kept->second.mark);
  if (kept->second.voice.life != reply.voice.life || is_useless) kept->second = reply;
}

bool Questions::has_enough() const {
  Voices voices;
  for (const auto& [witness, reply] : replies_) {
    if (reply.highest <= record_.entry && history_.has_had(reply.mark))
      voices[witness] = reply.voice;
  }
  return are_enough(record_, voices);
}

void Questions::update() {
  const Time now = world_.now();
  if (is_asking_ && has_enough()) confirmed_ = begun_;
  const bool is_wanted = now <= wanted_until_;
  is_asking_ &= is_wanted && confirmed_ != begun_;
  if (!is_asking_ && is_wanted && wanted_ > begun_) {
    is_asking_ = true;
    begun_ = wanted_;
    nonce_ = world_.random();
    replies_.clear();
    sent_at_ = kLongAgo;
  }
  if (!is_asking_ || record_.entry == 0 || now - sent_at_ < kRetryGap) return;
  sent_at_ = now;
  for (const MachineId witness : record_.witnesses) world_.send(witness, Query{nonce_});
}

}  // namespace hearsay::consensus
