#include "protocol/bases/base_flood.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kMostUnsent = 256 << 10;
// A link is rationed for so long after bases have made it queue, and then passes one on so often.
constexpr Time kRationedFor = 30 * kSecond;
constexpr Time kRationedGap = 4 * kSecond;

}  // namespace

void BaseFlood::put(Link& link, const BaseRef& base) {
  link.is_owed_base = link.control.size() > kMostUnsent;
  if (link.is_owed_base) return;
  const BaseRef from = std::exchange(link.base_sent, base);
  const std::pair between(from ? from->rank.id : 0, base->rank.id);
  if (std::exchange(coded_between_, between) != between) {
    coded_.clear();
    write_base_row(*base, from.get(), context_.bases, coded_);
  }
  const std::size_t size = put_record(link.control, Record::base, [&] {
    link.control.fixed(base->rank.id);
    link.control.varint(base->rank.generation);
    link.control.fixed(base->cut_at);
    link.control.byte(base->coarseness.doublings);
    link.control.fixed(base->coarseness.needed_at);
    link.control.append(coded_.bytes());
  });
  context_.count_knowledge(&Metrics::base_bytes, size);
  link.base_outweighed_at = link.health.sent() + 4 * size;
  link.base_sent_at = context_.now;
}

// A link's window keeps the queue of its segments well below this, but does not bound bases.
bool BaseFlood::must_spare(Link& link) const {
  if (link.health.added_delay() > 3 * context_.tuning.network.links.queueing_target &&
      link.health.sent() < link.base_outweighed_at)
    link.bases_rationed_until = context_.now + kRationedFor;
  return context_.now < std::min(link.bases_rationed_until, link.base_sent_at + kRationedGap);
}

void BaseFlood::put_owed(Link& link) {
  if (link.is_owed_base && context_.bases.highest()) put(link, context_.bases.highest());
}

void BaseFlood::hand_round(const BaseRef& base, bool is_own) {
  const MemoryPlan& plan = context_.plan;
  const std::size_t bytes =
      Reference::bytes_for(std::max(blocks_for(context_.columns), base->blocks()));
  // What was sent before any credit was heard can wait for longer than the usual number lasts.
  const std::size_t times = Bases::kSpareTimes * (context_.turn.is_behind(context_.now) ? 3 : 1);
  const std::size_t spare =
      std::min(plan.spare_base_bytes / std::max<std::size_t>(bytes, 1),
               times * std::min(plan.comforts.bases, context_.tuning.bases.kept));
  if (!context_.bases.keep(base, plan.comforts.bases, spare) || !context_.ready()) return;
  // A new link's first base is absolute, and says nothing of what the others carry.
  std::optional<std::size_t> least;
  for (Link* link : links_.neighbours()) {
    if (!is_own && must_spare(*link)) continue;
    put_owed(*link);
    if (link->base_sent != base) put(*link, base);
    least = std::min(least.value_or(coded_.size()), coded_.size());
  }
  const BaseTuning& tuning = context_.tuning.bases;
  const double seconds = static_cast<double>(least.value_or(0)) / tuning.bytes_per_second;
  busy_until_ =
      std::min(std::max(busy_until_, context_.now - kTick) + static_cast<Time>(seconds * kSecond),
               context_.now + tuning.longest_pause);
}

void BaseFlood::on_base(Link& link, Reader& in) {
  const auto id = in.fixed<std::uint64_t>();
  if (id == 0) return in.fail();
  if (const Bases::Kept* known = context_.bases.find(id)) {
    link.base_read = known->base;
    return;
  }
  const auto base = link.base_read ? std::make_shared<Base>(*link.base_read)
                                   : std::make_shared<Base>(context_.highs);
  base->rank = {in.varint(), id};
  base->cut_at = take_time(in);
  base->coarseness = {in.byte(), take_time(in)};
  read_base_row(in, context_.max_blocks(), *base);
  if (!in.ok()) return;
  link.base_read = base;
  hand_round(base, false);
}

}  // namespace hearsay
