// One topic's state, brought from every machine to every other.
//
// A machine's state is entries under keys, and each change of a key raises its version. Changes
// ride in bulletins as pieces, which name the versions that they lead from and to. Bulletins may be
// lost, so each roll gives the version, and a machine that lacks any asks the origin for the
// keys that have changed since. A piece past a gap is used at once all the same.
//
// Just after a cut, rolls find a way that works long before a session does. So a roll's piece can
// be a recap, which reaches back over the last second's changes.
//
// Each piece also says up to when the origin has told everything. That is how this machine knows
// how old its copy of each feed is. If a roll's is at most a tick behind, so is each later beat.
#pragma once

#include <bitset>

#include "protocol/gossip/change_log.hpp"
#include "protocol/gossip/repairs.hpp"
#include "protocol/liveness/roster.hpp"

namespace hearsay {

class Feed : public BulletinPart, Repairable {
 public:
  struct Piece {
    std::uint64_t from = 0;
    std::uint64_t to = 0;
    Time told_until = kLongAgo;
    Bytes entries;
  };

  static void put_piece(const Piece& piece, Time now, Buffer& out);
  // The body of a repair, from a feed that has reached `version`.
  static void put_page(std::uint64_t version, const Piece& piece, Time now, Buffer& out);

  bool put(bool is_roll, Buffer& out) final;
  void note_roll_made() final { rolled_ = put_; }
  void expect(MachineId machine) const final;
  void take(const Source& source, Reader& in) final;
  void renew(MachineId machine, Dating beat) final;
  // Asks for what is lacking. Call each tick.
  void repair();

 protected:
  struct Traits {
    Topic topic;
    // Where the view shows how recent each machine's feed is, if it does.
    std::atomic<Time> FeedTimes::*shown = nullptr;
    bool has_recaps = false;
  };

  Feed(Context& context, const Roster& roster, Repairs& repairs, Traits traits);

  // Appends entries for a bulletin, and calls `log` for their keys.
  virtual void put_news(bool is_roll, Buffer& out) = 0;
  // Every change up to this moment has been logged.
  [[nodiscard]] virtual Time told_until() const { return context_.now; }
  // The same for this machine's own tables, which need not wait for a bulletin.
  [[nodiscard]] virtual Time placed_until() const { return told_until(); }
  // Appends the entries now under the key. False if nobody need hear of it until it changes.
  virtual bool put_standing(FeedKey key, Buffer& out) = 0;
  virtual void take_entries(const Source& source, Reader& in) = 0;

  // A change that is logged outside `put_news` reaches others only as a repair.
  void log(FeedKey key) { log_.add(key); }
  // What has come from that machine is no longer all here, so all of it is asked for again.
  void retake(MachineId machine);
  // Whether that has yet to come from any machine that is heard.
  [[nodiscard]] bool is_retaking() const;

  Context& context_;
  const Roster& roster_;

 private:
  // Every version up to `whole` has come, and every one after `tail` up to `head`.
  struct Origin {
    struct Page {
      std::uint64_t to = 0;  // 0 if it was a repair's last.
      std::uint64_t as_of = 0;
    };

    std::uint64_t epoch = 0;
    std::uint64_t run = 0;
    std::uint64_t whole = 0;
    std::uint64_t tail = 0;
    std::uint64_t head = 0;
    Time told_until = kLongAgo;  // As of `head`.
    Time asked_at = 0;           // 0 while a retake waits for its turn.
    // A repair is under way. Its pages leave out the keys that later ones have, so only its last
    // page makes the feed whole, or else a tail that has all that the pages have left out.
    bool is_paging = false;
    // The repair is only of what this machine dropped, and the tail has every change since it
    // began.
    bool lacks_no_change = false;
    // How far a retake had got when it was put aside for a gap.
    std::optional<std::uint64_t> retaken_to = {};
    std::uint64_t paged_as_of = 0;  // The log's version when the latest page was written.
    // A page has passed `head`, so bulletins up to its end are not applied. The keys that it left
    // to later pages are stale until bulletins reach this version.
    std::uint64_t overtaken_to = 0;
    // The tail's pieces, unless entries only rise. A repair may be older than they, and undo them.
    Buffer tail_pieces;
    Page served = {};  // The latest of this machine's own feed that went to that one.
  };

  // A bulletin that had changes.
  struct Told {
    Time at = 0;
    std::uint64_t from = 0;
  };

  // A version, and up to when all is told. That is `kEndOfTime` while the feed keeps up.
  using Summary = std::pair<std::uint64_t, Time>;

  // Holds are noticed at each tick.
  static constexpr Time kUsualLag = kTick;
  void recap(Piece& piece);
  static Piece take_piece(Time written_at, Reader& in);
  void put_repair(const Ask& ask, const Session& session, Lane& lane) final;
  void take_repair(const Source& source, const Ask& ask, Lane& lane, Reader& in) final;
  [[nodiscard]] bool is_superseded(const Source& source) const;
  Origin* follow(const Source& source);
  bool apply(const Source& source, const Piece& piece);
  static void skip_to(Origin& origin, std::uint64_t version);
  void extend_tail(Origin& origin, const Source& source, const Piece& piece) const;
  void apply_tail(const Origin& origin, Source source, std::uint64_t after);
  void join_tail(Origin& origin, const Source& source);
  [[nodiscard]] bool is_shown_past(const Source& source) const;
  [[nodiscard]] bool would_undo_shown(const Origin& origin, MachineId machine,
                                      std::uint64_t version, const Piece& page) const;
  void catch_up_with_tail(Origin& origin, const Source& source);
  void review(MachineId machine);
  void retake_since(MachineId machine, std::uint64_t version);
  void show(MachineId machine, Time told_until) const;
  void ask(MachineId machine);
  void follow_room();

  Repairs& repairs_;
  Traits traits_;
  ChangeLog log_;
  std::vector<Origin> origins_;
  std::bitset<kMaxMachines> lacks_any_;
  std::bitset<kMaxMachines> retaking_;
  std::size_t next_to_ask_ = 0;
  Buffer entries_;
  std::deque<Told> lately_told_;
  Summary put_;
  Summary rolled_;
  // By their rolls: the machines whose feeds keep up with their beats, and those that have none.
  std::bitset<kMaxMachines> keeping_up_;
  std::bitset<kMaxMachines> empty_;
  bool has_retaken_for_room_ = false;
  Buffer recap_;
};

}  // namespace hearsay
