// Keeps excerpts fresh for the subjects whose best holders an asker here has left out. They come
// from the machines on which a holder can lack a place in the tables: the subject's, and those of
// its best holders.
#pragma once

#include "protocol/gossip/repairs.hpp"
#include "protocol/rows/row_answers.hpp"

namespace hearsay {

class ExcerptPulls final : Repairable {
 public:
  ExcerptPulls(Context& context, const Roster& roster, const Residents& residents,
               const RowAnswers& answers, Repairs& repairs);

  void note_interest(WorkerId subject);
  void tick();

 private:
  // What the excerpt with the same index in the view is kept for.
  struct Place {
    WorkerId subject = 0;
    MachineId machine = 0;
    Time wanted_at = kLongAgo;
    Time asked_at = kLongAgo;
  };

  void put_repair(const Ask& ask, const Session& session, Lane& lane) override;
  void take_repair(const Source& source, const Ask& ask, Lane& lane, Reader& in) override;
  [[nodiscard]] Excerpt make(WorkerId subject) const;
  [[nodiscard]] Place* find(WorkerId subject, MachineId machine);
  void keep_fresh(WorkerId subject, MachineId machine);
  void store(const Excerpt& excerpt);

  Context& context_;
  const Roster& roster_;
  const Residents& residents_;
  const RowAnswers& answers_;
  Repairs& repairs_;
  std::map<WorkerId, Time> wanted_until_;
  std::array<Place, kExcerpts> places_;
  bool has_begun_ = false;
};

}  // namespace hearsay
