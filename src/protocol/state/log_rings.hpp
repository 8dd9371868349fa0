// Grants rings to the workers that write logs, and moves their pages to the disk.
//
// A page leaves its ring only once it is synced, so the next agent can write it again. Heads come
// through the mailbox, and the gate holds each until its pages are here.
#pragma once

#include "protocol/state/log_areas.hpp"
#include "protocol/state/logs.hpp"
#include "protocol/state/publications.hpp"

namespace hearsay {

class LogRings {
 public:
  LogRings(Context& context, const Residents& residents, const Placement& placement,
           const Store& store, const Publications& publications, Logs& logs, LogAreas& areas)
      : context_(context),
        residents_(residents),
        placement_(placement),
        store_(store),
        publications_(publications),
        logs_(logs),
        areas_(areas) {}

  // Takes over those that the last agent granted.
  void open();
  // Call when a client has called, and each tick.
  void review();
  // Call each turn.
  void drain();
  [[nodiscard]] std::vector<LogStore::OpenRun> open_runs() const;

 private:
  // The agent's own copy, since any worker may write to the room.
  struct Grant {
    WorkerId worker = 0;
    Incarnation incarnation = 0;
    RunKey run;
    PageNumber synced = 0;
    PageNumber wanted_from = 0;  // No later head names the pages below.
    bool is_writing = false;
    bool is_refused = false;  // Its last write.
    LogTrouble trouble{};
    Time retry_at = kLongAgo;

    [[nodiscard]] bool has_failed() const { return trouble >= LogTrouble::pages_lost; }
  };

  [[nodiscard]] LogRing& ring(std::size_t index) const { return areas_.room.header().rings[index]; }
  [[nodiscard]] PageRange unsynced(std::size_t index, const Grant& grant) const;
  [[nodiscard]] const Resident* open_resident(WorkerId worker) const;
  void grant(std::size_t index, const Resident& resident);
  void follow_heads(std::size_t index, Grant& grant);
  void tell(std::size_t index, LogTrouble trouble);
  void write(std::size_t index, Grant& grant);
  void end_claim(std::size_t index);

  Context& context_;
  const Residents& residents_;
  const Placement& placement_;
  const Store& store_;
  const Publications& publications_;
  Logs& logs_;
  LogAreas& areas_;
  std::map<std::size_t, Grant> grants_;
  std::size_t next_ = 0;  // The ring that has the first turn at the memory for writing.
};

}  // namespace hearsay
