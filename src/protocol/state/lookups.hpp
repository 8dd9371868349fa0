// Finds a worker's newest published version.
//
// The worker's own machine is asked first, and that is usually all. If it is out of reach, or is
// not sure that it has everything, a survey finds the copies, and the best is asked for.
#pragma once

#include "protocol/state/surveys.hpp"

namespace hearsay {

struct Found {
  Stamp stamp;      // Unknown if no version was found.
  Stamp newer;      // A later version that is known to exist, and could not be had.
  Stamp last = {};  // The last event or version of the incarnation wanted, if its machine has said.
  MachineId source = 0;
  std::uint32_t length = 0;
  bool is_event = false;         // Of `stamp`.
  Bytes bytes;                   // Empty if `length` is over what was asked for.
  Placement::Machines copies{};  // The machines in reach that have it synced.
  bool out_of_reach = false;     // A saved version later than `stamp` may exist out of reach.
  IncarnationList incarnations = {};
};

// One agent's question to another, or to itself.
struct StateQuestion {
  std::uint64_t number = 0;
  WorkerId subject = 0;
  Incarnation incarnation = 0;  // 0 for the newest.
  std::uint64_t most_bytes = 0;
  bool is_repeat = false;  // It has been asked in this session, and may have been dropped.

  void put(Buffer& out) const;
  static StateQuestion take(Reader& in);
};

struct StateAnswer {
  std::uint64_t number = 0;
  bool is_sure = false;  // No saved version is later than `found.stamp` or `found.newer`.
  Found found;
  bool lists_all = false;  // No saved version is of an incarnation that `found` leaves out.

  void put(Buffer& out) const;
  static StateAnswer take(Reader& in, const StateGeometry& geometry);
};

class LookupUser {
 public:
  virtual ~LookupUser() = default;
  // `found.bytes` are valid during the call.
  virtual void on_found(std::uint64_t number, const Found& found) = 0;
};

class Lookups final : Requester {
 public:
  Lookups(Context& context, Requests& requests, const Placement& placement, Surveys& surveys)
      : context_(context),
        requests_(requests),
        kind_(requests.enrol(*this)),
        placement_(placement),
        surveys_(surveys) {}

  // Ends in one later call of `on_found`, unless it is cancelled. Numbers must not be used twice.
  void begin(LookupUser& user, std::uint64_t number, WorkerId subject, Incarnation incarnation,
             std::size_t most_bytes);
  void cancel(std::uint64_t number);
  void tick();
  void on_survey(const Survey& survey);
  void on_answer(MachineId machine, Reader& in);
  void on_reset(MachineId machine);
  // The most that lookups have shown of the incarnation that the subject's last one found.
  [[nodiscard]] Stamp last_seen(WorkerId subject) const {
    return subject < last_seen_.size() ? last_seen_[subject] : Stamp{};
  }

 private:
  struct Lookup {
    LookupUser* user = nullptr;
    StateQuestion question;
    std::uint64_t survey = 0;  // The one that it waits for or has had; 0 before that.
    std::optional<Time> survey_again_at;
    unsigned surveys_had = 0;
    std::optional<MachineId> asked;
    Time asked_at = 0;
    std::vector<Survey::Sighting> candidates;  // Best first. The first is being asked.
    bool is_complete = false;  // No saved version is later than `newest` or the candidates.
    Stamp newest;              // That anyone has spoken of.
    Stamp last;                // As in `Found`.
    IncarnationList incarnations;
  };

  Written write(const Request& request, Session& session) override;
  void on_timeout(const Request& request) override;
  void ask(Lookup& lookup, MachineId machine);
  bool stop_asking(Lookup& lookup);
  void go_on(Lookup& lookup);
  void note_seen(WorkerId subject, Stamp stamp);
  void finish(Lookup& lookup, Found found);

  Context& context_;
  Requests& requests_;
  Requests::Kind kind_;
  const Placement& placement_;
  Surveys& surveys_;
  std::map<std::uint64_t, Lookup> lookups_;
  std::vector<Stamp> last_seen_;  // By subject.
};

}  // namespace hearsay
