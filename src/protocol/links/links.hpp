// All of an agent's connections: opening and closing them, and writing and reading their frames.
#pragma once

#include <map>

#include "protocol/links/link.hpp"
#include "protocol/liveness/hidden_pauses.hpp"

namespace hearsay {

struct NameSums;

// Routes are sets of neighbours in one word.
inline constexpr std::size_t kMaxNeighbours = 64;

class LinkListener {
 public:
  virtual ~LinkListener() = default;
  virtual void on_open(Link& link) = 0;
  virtual void on_estranged(Link& /*link*/) {}
  virtual void on_enrolment(Link& /*link*/, Reader& in) { in.fail(); }
  // For every link, whether it had opened or not.
  virtual void on_close(Link& link) = 0;
  // A listener that finds the record malformed fails the reader, which closes the link.
  virtual void on_record(Link& link, Record type, Reader& in) = 0;
  // The last chance to add to `link.control` before a frame is written.
  virtual void on_frame(Link& link) = 0;
};

class Links {
 public:
  Links(Context& context, LinkListener& listener);

  // Null if the fleet file has no such machine.
  Link* dial(MachineId machine, bool errand);
  // The link stays in memory until the next `reap`.
  void close(Link& link);
  void reap();

  void on_connected(LinkId id);
  void on_bytes(LinkId id, Bytes bytes);
  void on_closed(LinkId id);
  void follow_fleet(const FleetNews& news);
  // The topology has changed. The next `reap` follows it.
  void follow_topology() { changed_ = true; }
  // Times links out, and gives back idle buffers.
  void tick();
  // Call first in every turn, since it may move the clock.
  void review_clock() { make_up_time(pauses_.review(context_.now)); }
  [[nodiscard]] bool is_clock_in_doubt() const { return pauses_.is_in_doubt(); }

  // Writes what is queued, unless the system still holds the last frames. Returns the frame's size.
  std::size_t send_frame(Link& link);

  [[nodiscard]] Link* find(LinkId id) const;
  [[nodiscard]] Link* neighbour(MachineId machine) const {
    return machine < by_machine_.size() ? by_machine_[machine] : nullptr;
  }
  // The open links that are not errands, by dimension. Fixed from one `reap` to the next. Those to
  // listeners are here, but in neither `neighbour` nor `along`.
  [[nodiscard]] const std::vector<Link*>& neighbours() const { return neighbours_; }
  [[nodiscard]] std::size_t count_without_listeners() const { return neighbour_count_; }
  // The places in `neighbours` of those along this dimension.
  [[nodiscard]] std::uint64_t along(unsigned dimension) const { return along_[dimension]; }
  [[nodiscard]] std::uint64_t neighbours_version() const { return neighbours_version_; }
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  // A machine that runs, by the last greeting since the last call.
  std::optional<MachineId> take_tip() { return std::exchange(tip_, std::nullopt); }
  // The neighbours' links, with those that have opened since the last `reap`.
  template <class Visit>
  void for_each_open(Visit visit) const {
    if (!changed_) return void(std::ranges::for_each(neighbours_, [&](Link* one) { visit(*one); }));
    for (const auto& [id, link] : links_) {
      if (link->stage == Link::Stage::open && !link->errand) visit(*link);
    }
  }
  template <class Visit>
  void for_each_errand(Visit visit) const {
    for (const auto& [id, link] : links_) {
      if (link->stage == Link::Stage::open && link->errand) visit(*link);
    }
  }

 private:
  void greet(Link& link);
  // Handles the records that these bytes complete. False if any is malformed or too large.
  template <class Handle>
  bool feed(Link& link, RecordStream& stream, Bytes bytes, Handle handle);
  void handle(Link& link, Record type, Reader& in);
  void make_up_time(Time missed);
  [[nodiscard]] Time wall_lead() const;
  void tell_wall_lead();
  void handle_wall_clock(const Link& link, Reader& in);
  void observe_clock(Link& link, Time sent_at, Time hidden_time);
  void handle_hello(Link& link, Reader& in);
  void handle_frame(Link& link, Reader& in);
  void handle_slice(Link& link, Reader& in);
  void note_refusal(const Link& link, const Error& error);
  void tell_names(Link& link, const NameSums& peers);
  void handle_names(Link& link, Reader& in);
  void open(Link& link);
  bool make_place_for(const Link& link);
  [[nodiscard]] bool is_foreign(const Link& link) const;
  void estrange(Link& link);
  [[nodiscard]] bool is_removed(MachineId machine) const;
  // False if this agent lacks that entry.
  bool take_rested(std::uint64_t rested);
  bool displaces(const Link& fresh, const Link& old) const;
  // The bytes that the next frame takes from each of the link's queues of segments.
  struct Load {
    [[nodiscard]] std::size_t total() const { return express + small + bulk + sliced; }
    std::size_t express = 0;
    std::size_t small = 0;
    std::size_t bulk = 0;
    std::size_t sliced = 0;
  };
  Load choose_load(Link& link) const;
  void write(Link& link, Bytes bytes);
  void write(Link& link, Buffer& queue, std::size_t count);

  Context& context_;
  LinkListener& listener_;
  std::uint64_t digest_;
  std::map<LinkId, std::unique_ptr<Link>> links_;
  std::vector<Link*> by_machine_;
  std::vector<Link*> listeners_;
  std::vector<Link*> neighbours_;
  std::array<std::uint64_t, kMaxDimensions + 1> along_{};
  std::uint64_t neighbours_version_ = 0;
  std::size_t neighbour_count_ = 0;
  std::optional<MachineId> tip_;
  std::size_t greetings_ = 0;
  bool changed_ = false;
  Time turn_at_ = 0;  // What is read now came at some time since.
  HiddenPauses pauses_;
  Time wall_lead_ = 0;  // At the last tick.
  Buffer preface_;
};

}  // namespace hearsay
