// All that an open log holds of its machine's run folder, and how it waits there.
#pragma once

#include <hearsay/observer.hpp>

#include "base/error.hpp"
#include "client/log_access.hpp"
#include "client/mapped_view.hpp"
#include "client/wait_limit.hpp"
#include "os/bell.hpp"
#include "os/clock.hpp"
#include "os/futex.hpp"

namespace hearsay {

class RoomVisit {
 public:
  // To show life, to keep a desk, and to repeat what may succeed by now.
  static constexpr Time kLookAgainEvery = 25 * kMillisecond;

  // It does not wait. Fails with `no_room` if the handle has as many as it may.
  static Result<std::unique_ptr<RoomVisit>> begin(Queries& handle);

  // Fails with `empty` until the agent has made the room. The next three are for after it.
  Result<> try_map_room();
  [[nodiscard]] LogAccess access() const;
  [[nodiscard]] Result<LogAccess> access_to_ring(std::size_t ring) const;
  [[nodiscard]] std::shared_ptr<const os::Mapping> room() const { return room_; }

  [[nodiscard]] Queries& handle() const { return handle_; }
  [[nodiscard]] View view() const { return view_.view(); }
  [[nodiscard]] bool is_forked() const { return origin_.forked(); }
  // Shows life, or says why the handle cannot go on.
  [[nodiscard]] Result<> check_in() const;

  // Repeats `attempt` while it fails with `passing`. At the deadline, that becomes `timed_out`.
  template <class Attempt>
  std::invoke_result_t<Attempt> wait(Deadline deadline, Errc passing, Attempt attempt) const {
    if (is_forked()) return fail(Errc::forked);
    for (std::optional<WaitLimit> limit;;) {
      const std::uint32_t seen = header().futex.load();
      auto result = attempt();
      if (result || result.error().code != passing) return result;
      if (const Result<> able = check_in(); !able) return fail(able.error());
      const Time now = os::now();
      if (!limit) limit = limit_at(deadline, now);
      if (limit->has_passed(now)) return fail(Errc::timed_out, std::move(result.error().detail));
      os::futex_wait(header().futex, seen, std::min(limit->until(), now + kLookAgainEvery));
    }
  }

  RoomVisit(Queries& handle, std::shared_ptr<const void> ticket, MappedView view, os::Mapping desks,
            os::Bell bell)
      : handle_(handle),
        ticket_(std::move(ticket)),
        view_(std::move(view)),
        desks_(std::move(desks)),
        bell_(std::move(bell)) {}

 private:
  [[nodiscard]] DesksHeader& header() const { return Desks{desks_.data(), {}}.header(); }
  [[nodiscard]] WaitLimit limit_at(Deadline deadline, Time now) const;
  void call() const;

  os::Origin origin_;
  Queries& handle_;
  std::shared_ptr<const void> ticket_;
  MappedView view_;
  os::Mapping desks_;
  os::Bell bell_;
  std::shared_ptr<os::Mapping> room_;
  LogRoom parts_;  // As they were checked, since any worker may write to the header.
};

}  // namespace hearsay
