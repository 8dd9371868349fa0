#include "protocol/routing/listening.hpp"

namespace hearsay {
namespace {

// Where the witnesses answer, most boots are over before this.
constexpr Time kListenAfter = 500 * kMillisecond;
constexpr Time kDialGap = 50 * kMillisecond;
// Once there is a host, more are only spares, or ways to machines that it does not reach.
constexpr Time kIdleDialGap = 500 * kMillisecond;
// A fleet in which nobody runs must not keep itself busy with handshakes.
constexpr Time kHastyFor = 5 * kSecond;
constexpr std::size_t kLeastHosts = 2;
constexpr std::size_t kMostHosts = 8;

}  // namespace

// A spare host must not cost another listener its only one.
bool Listening::are_hosts_scarce() const {
  const auto running = std::ranges::count_if(
      context_.fleet.machines, [&](const MachineEntry& one) { return routes_.hops(one.id) != 0; });
  return static_cast<std::size_t>(running) * kMaxNeighbours / 2 <
         kLeastHosts * context_.fleet.machines_in_service();
}

// Neighbours come first, so that each machine of a grid gets its share of the listeners.
std::optional<MachineId> Listening::next_candidate() {
  if (candidates_.empty()) {
    for (const MachineEntry& machine : context_.fleet.machines) {
      if (!machine.retired && machine.id != context_.self) candidates_.push_back(machine.id);
    }
    std::ranges::shuffle(candidates_, context_.random);
    std::ranges::partition(candidates_,
                           [&](MachineId one) { return !context_.topology.is_neighbour(one); });
  }
  const bool lacks_hosts =
      std::cmp_less(std::popcount(routes_.grades().usable), kLeastHosts) && !are_hosts_scarce();
  while (!candidates_.empty()) {
    const MachineId machine = candidates_.back();
    candidates_.pop_back();
    const unsigned hops = routes_.hops(machine);
    if (hops == 0 || (lacks_hosts && hops > 1)) return machine;
  }
  return std::nullopt;
}

void Listening::tick() {
  if (has_host()) hosted_at_ = context_.now;
  const Time gap = !has_host() && context_.now - hosted_at_ < kHastyFor ? kDialGap : kIdleDialGap;
  if (context_.now - context_.started_at < kListenAfter || context_.now - dialled_at_ < gap ||
      links_.neighbours().size() >= kMostHosts) {
    return;
  }
  dialled_at_ = context_.now;
  // Where few machines run, most that answer are listeners, which know of some.
  if (const auto tip = links_.take_tip(); tip && tip != context_.self && !has_host())
    dialler_.try_dial(*tip);
  if (const std::optional<MachineId> machine = next_candidate()) dialler_.try_dial(*machine);
}

void Listening::put_word(Link& link, MachineId origin, Bytes body) const {
  // So that answers never keep bulletins out.
  if (link.control.size() > link.control_limit / 2) return;
  put_record(link.control, Record::listener_word, [&] {
    link.control.varint(origin);
    link.control.append(body);
  });
  link.send_by(context_.now);
}

void Listening::ask(MachineId origin, Bytes question) {
  if (Link* host = routes_.next_hop(origin)) put_word(*host, origin, question);
}

void Listening::on_answer(Reader& in) {
  const MachineId origin = take_machine(in);
  if (in.ok()) questions_->take_answer(origin, in);
}

void Listening::on_question(const Link& listener, Reader& in) {
  const MachineId origin = take_machine(in);
  if (!in.ok()) return;
  origin == context_.self ? answer(origin, listener.id, in.rest())
                          : send(origin, Leg::question, listener.id, in.rest());
}

void Listening::send(MachineId machine, Leg leg, LinkId listener, Bytes body) {
  const SegmentHeader header{.source = context_.self,
                             .destination = machine,
                             .flags = SegmentHeader::kBulk | SegmentHeader::kForListener};
  Link* link = relay_.exit_for(header, body.size(), context_.self, true);
  if (link == nullptr) return;
  Buffer head;
  head.byte(static_cast<unsigned>(leg));
  head.varint(listener);
  relay_.send(*link, header, head.bytes(), body);
}

void Listening::answer(MachineId host, LinkId listener, Bytes question) {
  Reader in(question);
  Buffer out;
  questions_->answer(in, out);
  if (out.empty()) return;
  host == context_.self ? hand_over(host, listener, out.bytes())
                        : send(host, Leg::answer, listener, out.bytes());
}

void Listening::hand_over(MachineId origin, LinkId listener, Bytes answer) {
  Link* link = links_.find(listener);
  if (link != nullptr && link->to_listener && link->stage == Link::Stage::open)
    put_word(*link, origin, answer);
}

void Listening::on_segment(Reader in) {
  const MachineId source = in.fixed<SegmentHeader>().source;
  const auto leg = static_cast<Leg>(in.below(2));
  const auto listener = static_cast<LinkId>(in.varint());
  if (!in.ok()) return;
  leg == Leg::question ? answer(source, listener, in.rest())
                       : hand_over(source, listener, in.rest());
}

}  // namespace hearsay
